//! Stand-ins for the witnesses' answers about the present, which a test dictates.

use std::sync::{Arc, Mutex};

use basin_archive::{Archive, now_ms};
use basin_reading::{Epoch, Nonce, Present, SignedPresent};

use crate::rig::{REACH, identity};

/// What one witness says. By default it has a right clock, the charter, and no vote.
#[derive(Clone, Copy, Default)]
pub struct Word {
    pub ahead_ms: i64,
    pub unvoted_from: Epoch,
    pub generation: u64,
}

/// The witnesses of a [`Rig`](crate::rig::Rig), in order. Clones share everything.
#[derive(Clone, Default)]
pub struct Panel {
    words: Arc<Mutex<Vec<Option<Word>>>>,
    nonces: Arc<Mutex<Vec<Nonce>>>,
}

impl Panel {
    /// The first witnesses say these, and the others nothing.
    pub fn say<const N: usize>(&self, words: [impl Into<Option<Word>>; N]) {
        *self.words.lock().unwrap() = words.map(Into::into).into();
    }

    /// How often it has been asked.
    pub fn questions(&self) -> usize {
        self.nonces.lock().unwrap().len()
    }

    pub fn answers(&self, nonce: Nonce) -> Vec<SignedPresent> {
        self.nonces.lock().unwrap().push(nonce);
        let sign = |(word, number): (&Option<Word>, u8)| {
            let (Word { ahead_ms, unvoted_from, generation }, key) = ((*word)?, identity(number));
            let clock_ms = now_ms().saturating_add_signed(ahead_ms);
            let present = Present { clock_ms, unvoted_from, generation };
            let signature = key.sign(present.message(REACH, nonce).as_bytes());
            Some(SignedPresent { witness: key.key(), present, path: Vec::new(), signature })
        };
        self.words.lock().unwrap().iter().zip(101..).filter_map(sign).collect()
    }

    /// Does for this archive what a node's machine and links would, until the test ends.
    pub fn attend(&self, archive: &Archive) {
        let (panel, archive, mut question) = (self.clone(), archive.clone(), archive.question());
        question.mark_changed();
        tokio::spawn(async move {
            while question.changed().await.is_ok() {
                let Some(nonce) = *question.borrow_and_update() else { continue };
                panel.answers(nonce).into_iter().for_each(|it| archive.record_answer(nonce, it));
            }
        });
    }
}
