//! A refusal as a page that leads somewhere, for a person who has followed a link.

use askama::Template;
use axum::http::header::{ACCEPT, REFRESH};
use axum::http::{HeaderMap, StatusCode};
use axum::response::{Html, Response};
use basin_server::{Cache, Refusal};

use super::assets;

#[derive(Template)]
#[template(path = "notice.html")]
pub struct Notice<'a> {
    title: &'a str,
    status: StatusCode,
    heading: &'static str,
    text: &'static str,
}

impl<'a> Notice<'a> {
    pub fn no_such_reach(title: &'a str) -> Self {
        let (heading, text) = ("No such reach is served here", "The address may be mistyped.");
        Self { title, status: StatusCode::NOT_FOUND, heading, text }
    }

    pub fn no_such_path(title: &'a str) -> Self {
        Self { heading: "No such path", ..Self::no_such_reach(title) }
    }

    pub fn not_started(title: &'a str) -> Self {
        let (heading, text) = ("The reach has not started yet", "This page keeps trying.");
        Self { title, status: StatusCode::SERVICE_UNAVAILABLE, heading, text }
    }

    /// A program gets the usual JSON.
    pub fn answer(self, request: &HeaderMap) -> Result<Response, Refusal> {
        let accepted = request.get(ACCEPT).and_then(|it| it.to_str().ok());
        if !accepted.is_some_and(|it| it.contains("text/html")) {
            return Err(Refusal::new(self.status, self.heading.to_lowercase()));
        }
        let retry = self.status.is_server_error().then_some([(REFRESH, "5")]);
        Ok(Cache::Never.on((self.status, retry, Html(self.to_string()))))
    }
}
