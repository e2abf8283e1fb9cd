//! How the attempts share a station's uplink with each other and with the readings.
//!
//! Certain attempts overlap, and liars can make each of them cost more than the link carries. A
//! message that left too late could cost an honest station its share without anybody's noticing. So
//! a station books what it sends, and where a message would be late it *objects* to that attempt
//! instead and sends nothing more in it. No honest station stands behind an attempt that it has
//! heard an objection to, but each sees it through: the objector may be a liar who has told only some.
//!
//! It objects too if what it hears is late, and while it is [strained](super::strain).
//!
//! A liar can thus spoil every certain attempt. That is why there are steady ones, which have the
//! link to themselves and time for the worst, and in which no objection counts.

use basin_reading::NodeKey;

use super::{Keeper, Message};
use crate::ceremony::{self, Agenda, Ceremony, Pace, Phase, airtime_ms};
use crate::context::Cx;
use crate::statement::encode;
use crate::{Lane, wire};

type Letters = Vec<(Vec<NodeKey>, ceremony::Message)>;

impl Keeper {
    /// Whether a surer attempt will do this one's work. Founders hold no steady ones.
    pub(super) fn can_spare(&self, agenda: &Agenda) -> bool {
        let is_dogged_running = self.attempts.iter().any(|it| it.agenda.pace == Pace::Dogged);
        match agenda.pace {
            Pace::Certain => !agenda.is_founding() || is_dogged_running,
            Pace::Quick => !agenda.is_founding(),
            Pace::Steady | Pace::Dogged => false,
        }
    }

    /// Founders hold one certain attempt at a time, and need it.
    pub(super) fn sheds(&self, agenda: &Agenda, now_ms: u64) -> bool {
        agenda.pace == Pace::Certain && !agenda.is_founding() && self.is_strained(now_ms)
    }

    /// Sends what is due in a ceremony, or an objection if this station cannot keep up with it.
    pub(super) fn post(&mut self, cx: &mut Cx, ceremony: &mut Ceremony, due: Letters) {
        let agenda = ceremony.agenda();
        if agenda.pace != Pace::Quick && (!due.is_empty() || ceremony.is_astray()) {
            let bytes = due.iter().map(|(to, message)| to.len() * encode(message).len());
            let done_ms = self.backlog.leaves_in_ms(cx.now_ms) + airtime_ms(bytes.sum());
            let hops_ms = due.iter().map(|(_, it)| it.speech.hop_ms(cx.charter.delta_ms));
            let is_choked = done_ms + hops_ms.max().unwrap_or(0) > agenda.round_ms;
            if is_choked {
                self.strain.note_setback(cx);
            }
            let is_shed = self.sheds(agenda, cx.now_ms);
            if (is_choked || is_shed || ceremony.is_astray()) && self.can_spare(agenda) {
                cx.count("basin_ceremony_objections_total");
                let (to, objection) = ceremony.object();
                return cx.send(Lane::Urgent, to, envelope(objection));
            }
            self.backlog = Backlog { booked_ms: cx.now_ms, length_ms: done_ms };
        }
        for (to, message) in due {
            let lane = lane(cx, agenda, message.phase, message.speech.is_own_value());
            cx.send(lane, to, envelope(message));
        }
    }
}

/// What the uplink had yet to carry when something was last booked.
#[derive(Default)]
pub struct Backlog {
    booked_ms: u64,
    length_ms: u64,
}

impl Backlog {
    /// A clock that has stepped back counts as time gone by.
    fn leaves_in_ms(&self, now_ms: u64) -> u64 {
        self.length_ms.saturating_sub(now_ms.abs_diff(self.booked_ms))
    }
}

/// A quick attempt waits for every one of its thousands of packets, and has no time to wait for a
/// lost one to be sent again. So it goes by the lane that repairs losses: its short messages always,
/// and its dealings if the open epoch's reading is out of the way. Founders are in no such hurry.
///
/// Bulk gets only what the readings leave of a link, and a flood can see that they leave nothing for a
/// second. A steady attempt cannot do without any honest member's own short words, nor wait that long.
pub fn lane(cx: &Cx, agenda: &Agenda, phase: Phase, is_own: bool) -> Lane {
    let is_short = phase != Phase::Dealings;
    let is_urgent = match agenda.pace {
        Pace::Quick => !agenda.is_founding() && (is_short || cx.outcome(cx.epoch()).is_some()),
        Pace::Steady => is_short && is_own,
        Pace::Certain | Pace::Dogged => false,
    };
    if is_urgent { Lane::Urgent } else { Lane::Bulk }
}

fn envelope(message: ceremony::Message) -> wire::Message {
    wire::Message::Keeper(Message::Ceremony(message))
}
