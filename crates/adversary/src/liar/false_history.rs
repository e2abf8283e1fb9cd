//! `false-history`: forged readings, false `missed` marks and stale rosters for whoever asks.
//!
//! The gang tells one story, so that its claims add up. `basin-liar` tells it over HTTP too.

use basin_protocol::wire::{Answer, Claims, Mask, Message, Welcome, Window};
use basin_reading::{Epoch, Signature};
use rand::Rng;

use super::{Letter, Plot, Trick};

const FORGED_BY_MM: i32 = 1000;

pub struct FalseHistory;

impl Trick for FalseHistory {
    /// Nobody has to ask: it says at every tick that the last epochs were missed.
    fn open(&mut self, plot: &mut Plot) {
        let window = Window::of(plot.epoch().saturating_sub(1));
        let answer = Answer { window, claims: ALL_MISSED, readings: Vec::new() };
        plot.post(Letter::urgent(plot.victims(), Message::Answer(answer)));
        plot.count("false_missed_marks");
    }

    fn say(&mut self, plot: &mut Plot, mut letter: Letter) -> Option<Letter> {
        if letter.to.iter().all(|key| plot.gang.has(key)) {
            return Some(letter);
        }
        match &mut letter.message {
            Message::Answer(answer) => falsify_answer(plot, answer),
            Message::Welcome(welcome) => falsify_welcome(plot, welcome),
            // An answer to one who asked, and not the end of a ceremony.
            Message::Generation(signed) if letter.to.len() == 1 => {
                **signed = plot.oldest_generation()?.clone();
                plot.count("stale_rosters");
            }
            _ => {}
        }
        Some(letter)
    }
}

pub const ALL_MISSED: Claims = Claims {
    signed: 0,
    missed: Mask::MAX,
    refused: Mask::MAX,
    clear: Mask::MAX,
    closing: None,
    generation: 0,
};

/// In some epochs it denies everything. In others it claims everything, to be chosen as a source.
fn falsify_answer(plot: &mut Plot, answer: &mut Answer) {
    if plot.dice("history").gen_bool(0.5) {
        (answer.claims, answer.readings) = (ALL_MISSED, Vec::new());
        plot.count("false_missed_marks");
    } else {
        answer.claims = Claims { signed: Mask::MAX, ..Claims::default() };
        answer.readings.iter_mut().for_each(forge);
        if answer.readings.is_empty() {
            answer.readings.push((plot.epoch() - 1, FORGED_BY_MM, plot.identity.sign(b"")));
        }
        plot.count("forged_readings");
    }
}

/// A true signature on another level, or on the same level in another epoch.
fn forge((epoch, level_mm, _): &mut (Epoch, i32, Signature)) {
    match *epoch % 2 {
        0 => *level_mm = level_mm.saturating_add(FORGED_BY_MM),
        _ => *epoch -= 1,
    }
}

/// A newcomer that believed it would sit out for ever, or speak in an epoch a second time.
fn falsify_welcome(plot: &mut Plot, welcome: &mut Welcome) {
    welcome.epoch = if plot.dice("welcome").gen_bool(0.5) { Epoch::MAX } else { 0 };
    welcome.newer = plot.oldest_generation().cloned();
    welcome.pending = None;
    plot.count("stale_rosters");
}
