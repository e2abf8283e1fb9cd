//! The epochs that a station has promised not to sign.

use std::collections::BTreeMap;

use basin_reading::Epoch;

use crate::context::Cx;
use crate::follower::load;
use crate::machine::Label;
use crate::motion::{Slot, Topic};
use crate::wire::{Mask, Window};
use crate::{Action, Setup};

/// A waiver is saved before anybody hears of it, and kept until its epoch has an outcome, or a
/// permit shows that the witnesses on whose word it was given were wrong. Without witnesses,
/// only an appeal can override it.
pub struct Waivers(BTreeMap<Window, Mask>);

impl Waivers {
    const LABEL: &str = "waived-";

    pub fn load(setup: &Setup) -> Self {
        Self(load(setup, Self::LABEL).into_iter().collect())
    }

    pub fn covers(&self, epoch: Epoch) -> bool {
        self.of(Window::of(epoch)) & Window::bit(epoch) != 0
    }

    pub fn bars(&self, slot: Slot) -> bool {
        slot.topic == Topic::Reading && self.covers(slot.epoch)
    }

    pub fn of(&self, window: Window) -> Mask {
        self.0.get(&window).copied().unwrap_or(0)
    }

    pub fn windows(&self) -> impl Iterator<Item = Window> {
        self.0.keys().copied()
    }

    /// Returns whether any of the epochs is newly waived.
    pub fn add(&mut self, cx: &mut Cx, window: Window, epochs: Mask) -> bool {
        let before = self.of(window);
        let news = epochs & !before != 0;
        if news {
            self.0.insert(window, before | epochs);
            cx.put(Self::label(window), &(window, before | epochs));
        }
        news
    }

    /// Takes a waiver back.
    pub fn withdraw(&mut self, cx: &mut Cx, epoch: Epoch) {
        let window = Window::of(epoch);
        if let Some(waived) = self.0.get_mut(&window).filter(|it| **it & Window::bit(epoch) != 0) {
            *waived &= !Window::bit(epoch);
            cx.put(Self::label(window), &(window, *waived));
        }
    }

    /// Forgets the windows whose waived epochs all have outcomes on the disk.
    pub fn tidy(&mut self, cx: &mut Cx) {
        self.0.retain(|window, waived| {
            let spent = window.epochs(*waived).all(|epoch| cx.outcome(epoch).is_some());
            if spent {
                cx.act(Action::Erase(Self::label(*window)));
            }
            !spent
        });
    }

    fn label(window: Window) -> Label {
        Label(format!("{}{}", Self::LABEL, window.first_epoch()))
    }
}
