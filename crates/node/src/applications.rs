//! What a witness does for sites that are joining: it lists them for the desk, and hands founders
//! their charter.
//!
//! The witness vouches for neither. The desk confirms a fingerprint with the site, and a founder checks
//! the authority's signature. All of it happens on the HTTP thread, in bounded memory, and checks no
//! signature and touches no disk. So strangers cost a reach nothing that any other request would not.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use axum::body::{Body, to_bytes};
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::response::Response;
use axum::routing::get;
use axum::{Extension, Json, Router};
use basin_protocol::statement::Digest;
use basin_reading::{Member, ReachId};
use basin_server::{Cache, Origin, Refusal};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::{CharterFile, MemberEntry};

/// With the next, this keeps the whole list within the 512 KiB that a client reads.
const MAX_APPLICATIONS: usize = 1000;
const MAX_APPLICATION_BYTES: usize = 480;
const BODY_WAIT: Duration = Duration::from_secs(5);

/// A site's request to be made a member.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Application {
    /// Shows the desk that the site had the enrolment file.
    pub tag: String,
    pub entry: MemberEntry,
}

impl Application {
    pub const PATH: &str = "/v1/applications";
    /// A site sends it again so often. A witness forgets it once three in a row have not come.
    pub const RENEWAL: Duration = Duration::from_secs(30);

    /// `token` is the enrolment's.
    pub fn new(token: &str, member: Member) -> Self {
        let tag = Digest::of("application", &(token, &member)).to_string()[..32].into();
        Self { tag, entry: member.into() }
    }

    /// Where `basin join` leaves a witness that token.
    pub fn token_path(identity: &std::path::Path) -> PathBuf {
        identity.with_extension("token")
    }

    /// Where it leaves the charters of the reaches that the witness does not serve. A founder knows
    /// only the witnesses of the enrolment with which it joined, and those may not be its own.
    pub fn other_charters_dir(identity: &std::path::Path) -> PathBuf {
        identity.with_extension("other-charters")
    }

    /// Its size counts as the list shows it, which may be longer than it was sent.
    fn is_well_formed(&self) -> bool {
        let is_short = serde_json::to_vec(self).is_ok_and(|it| it.len() <= MAX_APPLICATION_BYTES);
        is_short && self.entry.check().is_ok()
    }
}

/// Clones share the list.
#[derive(Clone, Default)]
pub(crate) struct Applications(Arc<Mutex<List>>);

#[derive(Default)]
struct List {
    /// The one that was renewed longest ago comes first.
    entries: VecDeque<Entry>,
    token: Option<String>,
    other_charters: BTreeMap<ReachId, Arc<CharterFile>>,
}

struct Entry {
    origin: Origin,
    application: Application,
    has_the_token: bool,
    renewed: Instant,
}

impl List {
    fn expire(&mut self, now: Instant) {
        self.entries.retain(|it| now < it.renewed + Application::RENEWAL * 7 / 2);
    }

    /// When the list is full, one that lacks the enrolment's token goes before any that has it. Among
    /// those, the address with the most applications loses its oldest.
    fn add(&mut self, origin: Origin, application: Application, now: Instant) {
        self.expire(now);
        let genuine =
            self.token.as_ref().map(|it| Application::new(it, application.entry.clone().into()));
        let has_the_token = genuine.is_some_and(|it| it.tag == application.tag);
        // The list is public, so strangers' copies of a genuine one must take no more room.
        self.entries
            .retain(|it| it.application != application || (it.origin != origin && !has_the_token));
        self.entries.push_back(Entry { origin, application, has_the_token, renewed: now });
        if self.entries.len() > MAX_APPLICATIONS {
            let mut counts = BTreeMap::<_, usize>::new();
            self.entries.iter().for_each(|it| *counts.entry(it.origin).or_default() += 1);
            let rank =
                |(at, it): (usize, &Entry)| (it.has_the_token, Reverse(counts[&it.origin]), at);
            let least = self.entries.iter().enumerate().map(rank).min();
            self.entries.remove(least.map_or(0, |(.., at)| at));
        }
    }
}

impl Applications {
    /// A witness that has not been through `basin join` has none.
    pub fn read_token(&self, identity: &std::path::Path) {
        let file = basin_archive::saved::read_text(&Application::token_path(identity), str::parse);
        // After an error it keeps the one that it has.
        if let Ok(token) = file.whole() {
            self.lock().token = token;
        }
    }

    pub fn read_other_charters(&self, identity: &std::path::Path) {
        let warn = |why: String| tracing::warn!("founders may not get their charter here: {why}");
        let files = basin_archive::saved::list(&Application::other_charters_dir(identity));
        let Ok(files) = files.map_err(|it| warn(it.to_string())) else { return };
        let read = |file: &PathBuf| CharterFile::read(file).map_err(|it| warn(format!("{it:#}")));
        let charters = files.iter().flat_map(read).map(|it| (it.reach, Arc::new(it))).collect();
        self.lock().other_charters = charters;
    }

    pub fn routes(&self, served: BTreeMap<ReachId, Arc<CharterFile>>) -> Router {
        let mut charters = self.lock().other_charters.clone();
        charters.extend(served);
        let charters = Arc::new(charters);
        let charter = async move |Path(reach): Path<String>| {
            let charter = reach.parse().ok().and_then(|it| charters.get(&it));
            let charter = charter.ok_or_else(Refusal::no_reach);
            charter.map(|it| Cache::Never.on(Json(&**it)))
        };
        Router::new()
            .route(Application::PATH, get(show).post(take))
            .route("/v1/reaches/{reach}/charter", get(charter))
            .with_state(self.clone())
    }

    fn lock(&self) -> MutexGuard<'_, List> {
        crate::lock(&self.0)
    }
}

async fn show(State(applications): State<Applications>) -> Response {
    let mut list = applications.lock();
    list.expire(Instant::now());
    Cache::Never.on(Json(Vec::from_iter(list.entries.iter().map(|it| &it.application))))
}

async fn take(
    State(applications): State<Applications>,
    Extension(origin): Extension<Origin>,
    body: Body,
) -> Result<StatusCode, Refusal> {
    let bytes = timeout(BODY_WAIT, to_bytes(body, MAX_APPLICATION_BYTES)).await.ok();
    let application = bytes.and_then(|it| Json::<Application>::from_bytes(&it.ok()?).ok());
    let Some(Json(application)) = application.filter(|it| it.is_well_formed()) else {
        let form =
            format!("an application is a tag and an entry, in {MAX_APPLICATION_BYTES} bytes");
        return Err(Refusal::bad_request(form));
    };
    applications.lock().add(origin, application, Instant::now());
    Ok(StatusCode::OK)
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use basin_reading::NodeKey;

    use super::*;

    fn add(list: &mut List, address: u32, name: impl ToString, now: Instant) {
        let (name, key) = (name.to_string(), NodeKey([1; 32]));
        let entry = MemberEntry { name, key, peer: "-".into(), http: "-".into() };
        let origin = Origin::of(Ipv4Addr::from(address).into());
        list.add(origin, Application { tag: String::new(), entry }, now);
    }

    #[test]
    fn a_flood_displaces_none_of_the_stations_behind_one_carriers_address() {
        let (mut list, now) = (List::default(), Instant::now());
        (0..30).for_each(|number| add(&mut list, 0, format!("r01-s{number}"), now));
        (0..3000).for_each(|number| add(&mut list, 1 + number % 20, number, now));
        assert_eq!(list.entries.len(), MAX_APPLICATIONS);
        assert_eq!(
            list.entries.iter().filter(|it| it.application.entry.name.starts_with("r01")).count(),
            30
        );
    }

    #[test]
    fn an_application_is_measured_as_the_list_shows_it() {
        let is_taken = |tag_bytes| {
            let terse = format!(r#"["{}",["x","{}"]]"#, "0".repeat(tag_bytes), "11".repeat(32));
            assert!(terse.len() <= MAX_APPLICATION_BYTES);
            serde_json::from_str::<Application>(&terse).unwrap().is_well_formed()
        };
        assert_eq!([32, 400].map(is_taken), [true, false]);
    }

    #[test]
    fn a_thousand_addresses_push_no_enrolled_site_off_the_list() {
        let (mut list, now) =
            (List { token: Some("token".into()), ..List::default() }, Instant::now());
        let (name, key, [peer, http]) = ("w5".into(), NodeKey([1; 32]), ["a:1"; 2].map(Into::into));
        let application = Application::new("token", Member { name, key, peer, http });
        list.add(Origin::of(Ipv4Addr::LOCALHOST.into()), application, now);
        (1..=1000).for_each(|number| add(&mut list, number, number, now));
        assert!(
            list.entries.iter().any(|it| it.application.entry.name == "w5"),
            "the site is pushed off"
        );
    }

    #[test]
    fn only_a_site_that_renews_stays_and_it_is_listed_once() {
        let (mut list, began) = (List::default(), Instant::now());
        add(&mut list, 1, "gone", began);
        (0..5).for_each(|round| add(&mut list, 1, "here", began + Application::RENEWAL * round));
        assert_eq!(
            Vec::from_iter(list.entries.iter().map(|it| &it.application.entry.name)),
            ["here"]
        );
    }
}
