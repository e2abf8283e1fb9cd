//! The slots that a station has promised never to sign.

use std::collections::BTreeMap;

use crate::context::Cx;
use crate::follower::load;
use crate::machine::Label;
use crate::motion::{Slot, Topic};
use crate::wire::{Mask, Window};
use crate::{Action, Setup};

/// A waiver is saved before anybody hears of it, and kept until its slot has an outcome, or a
/// permit shows that the witnesses on whose word it was given were wrong.
pub struct Waivers(BTreeMap<Window, Mask>);

impl Waivers {
    const LABEL: &str = "waived-";

    pub fn load(setup: &Setup) -> Self {
        Self(load(setup, Self::LABEL).into_iter().collect())
    }

    pub fn covers(&self, slot: Slot) -> bool {
        self.0.get(&Window::of(slot)).is_some_and(|waived| waived & Window::bit(slot) != 0)
    }

    /// Returns whether any of the slots is newly waived.
    pub fn add(&mut self, cx: &mut Cx, window: Window, slots: Mask) -> bool {
        let before = self.0.get(&window).copied().unwrap_or(0);
        let news = slots & !before != 0;
        if news {
            self.0.insert(window, before | slots);
            cx.put(Self::label(window), &(window, before | slots));
        }
        news
    }

    /// Takes a waiver back.
    pub fn withdraw(&mut self, cx: &mut Cx, slot: Slot) {
        let window = Window::of(slot);
        if let Some(waived) = self.0.get_mut(&window).filter(|it| **it & Window::bit(slot) != 0) {
            *waived &= !Window::bit(slot);
            cx.put(Self::label(window), &(window, *waived));
        }
    }

    /// Forgets the windows whose waived slots all have outcomes on the disk. That a succession
    /// was missed is not on the disk, so its waiver lasts as long as its generation.
    pub fn tidy(&mut self, cx: &mut Cx, newest_generation: u64) {
        self.0.retain(|window, waived| {
            let spent = match window.topic {
                Topic::Reading => {
                    window.slots(*waived).all(|slot| cx.outcome(slot.epoch).is_some())
                }
                Topic::Succession(of) => of < newest_generation,
                Topic::Scorecard => true,
            };
            if spent {
                cx.act(Action::Erase(Self::label(*window)));
            }
            !spent
        });
    }

    fn label(window: Window) -> Label {
        let first = Slot { epoch: window.first_epoch(), topic: window.topic };
        Label(format!("{}{}", Self::LABEL, first.name()))
    }
}
