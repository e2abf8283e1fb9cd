//! Putting the server's questions about the present to the witnesses, over HTTP (P1).
//!
//! A witness passes a question on to the others, and returns all their answers. So one request is
//! enough while that witness is honest and quick, and the rest are asked only if it is not.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use basin_archive::wire::PresentJson;
use basin_reading::{Nonce, SignedPresent};
use futures_util::future::join_all;
use tokio::time::sleep;

use crate::reach::{Reach, lock};

const RETRY: Duration = Duration::from_millis(500);

pub async fn run(reach: Arc<Reach>) {
    let (mut question, favourite) = (reach.archive.question(), Mutex::new(None));
    while let Ok(Some(nonce)) = question.wait_for(Option::is_some).await.map(|it| *it) {
        let ask_all = async {
            let sources = reach.sources().into_iter();
            join_all(sources.map(|source| keep_asking(&reach, source, nonce, &favourite))).await;
            std::future::pending().await
        };
        tokio::select! {
            () = ask_all => {}
            _ = question.wait_for(|it| *it != Some(nonce)) => {}
        }
    }
}

/// The favourite is the source that last brought a new answer. The others give it a lead of Δ.
async fn keep_asking(
    reach: &Reach,
    source: String,
    nonce: Nonce,
    favourite: &Mutex<Option<String>>,
) {
    if lock(favourite).as_ref().is_some_and(|it| *it != source) {
        sleep(Duration::from_millis(reach.newest_roster().delta_ms())).await;
    }
    let (archive, path) = (&reach.archive, reach.path(format!("present?nonce={nonce}")));
    loop {
        let answers = reach.services.client.get_json::<Vec<PresentJson>>(&source, &path).await;
        let answers = answers.into_iter().flatten().map(SignedPresent::from);
        for answer in answers.filter(|it| archive.awaits_answer(nonce, &it.witness)) {
            // A padded path would pass here, and be too long for the relay's own clients.
            let leaves_room = answer.path.len() <= SignedPresent::MAX_PATH / 2;
            if !leaves_room || answer.verify(archive.reach(), nonce).is_err() {
                reach.forgeries.fetch_add(1, Relaxed);
                return;
            }
            *lock(favourite) = Some(source.clone());
            archive.record_answer(nonce, answer);
        }
        sleep(RETRY).await;
    }
}
