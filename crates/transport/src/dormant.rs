//! A connection that outlasts a cut (L5).
//!
//! A handshake costs a witness more than a station's whole epoch does. After a cut they would all come at
//! once, and so a connection that has fallen silent is put aside with its keys. It counts as gone, sends
//! nothing unasked, and wakes at the peer's next packet.

use std::time::Instant;

use crate::Shared;
use crate::envelope::Id;
use crate::session::Session;

pub struct Dormant {
    session: Box<Session>,
    first_hailed_at: Option<Instant>,
}

impl Dormant {
    pub fn new(session: Session) -> Self {
        Self { session: session.into(), first_hailed_at: None }
    }

    pub fn id(&self) -> Id {
        self.session.id
    }

    /// Asks a witness that has answered a knock to wake its end. One that has dropped it invites a dial.
    /// Returns false once that has had no effect for a period.
    pub fn hail(&mut self, shared: &mut Shared, now: Instant) -> bool {
        let has_time = now < *self.first_hailed_at.get_or_insert(now) + shared.settings.period;
        if has_time {
            self.session.hail(shared, now);
        }
        has_time
    }

    pub fn wake(mut self, now: Instant) -> Session {
        self.session.wake(now);
        *self.session
    }
}
