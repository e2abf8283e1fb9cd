//! `flood`: garbage, replays, oversized messages and requests for shares, at a bounded high rate.
//!
//! Every honest station and witness gets one message in each volley, and the one that the epoch
//! depends on most gets many. Volleys come thickest while the epoch is being agreed and signed, and
//! each kind aims at another resource. The rate lets 32 reaches be flooded on one machine.

use std::collections::VecDeque;

use basin_protocol::Lane;
use basin_protocol::machine::MAX_MESSAGE_BYTES;
use basin_protocol::motion::{PermitProof, Resolution, Slot};
use basin_protocol::seats::{Seat, Seats};
use basin_protocol::signing::leaders;
use basin_protocol::tally::Endorsements;
use basin_protocol::wire::{Ask, Hearing, Mask, Message, Signing, VERSION, Window};
use basin_reading::NodeKey;
use basin_threshold::Nonce;
use bytes::Bytes;
use rand::seq::{IteratorRandom, SliceRandom};
use rand::{Rng, RngCore};

use super::mint::open_hearing;
use super::{Plot, Trick};

/// For so many Δ after the tick there are three volleys in each; later, one in every second.
const THICK_DELTAS: u64 = 6;
/// How many more copies of each volley go to the gang's target.
const TARGET_COPIES: usize = 4;
const TARGET_BAITS: usize = 32;
const MAX_REPLAYS_KEPT: usize = 64;
const MAX_REPLAYED_BYTES: usize = 2048;

type Volley = fn(&Flood, &mut Plot) -> Option<Bytes>;

const VOLLEYS: [(&str, Volley); 8] = [
    ("garbage_sent", Flood::garbage),
    ("replays_sent", Flood::replay),
    ("share_requests_sent", Flood::share_request),
    ("forgeries_sent", Flood::forged_reading),
    ("history_requests_sent", Flood::history_request),
    ("replays_sent", Flood::damaged_replay),
    ("forgeries_sent", Flood::forged_permit),
    ("false_hearings_sent", Flood::false_hearing),
];

#[derive(Default)]
pub struct Flood {
    overheard: VecDeque<Bytes>,
    volleys: usize,
    next_ms: u64,
}

impl Trick for Flood {
    fn open(&mut self, plot: &mut Plot) {
        self.next_ms = plot.now_ms;
        oversized(plot);
    }

    fn hear(&mut self, plot: &mut Plot, from: NodeKey, message: &Message) -> bool {
        let bytes = (!plot.gang.has(&from)).then(|| message.encode());
        if let Some(bytes) = bytes.filter(|bytes| bytes.len() <= MAX_REPLAYED_BYTES) {
            self.overheard.push_front(bytes);
            self.overheard.truncate(MAX_REPLAYS_KEPT);
        }
        true
    }

    fn act(&mut self, plot: &mut Plot) {
        if plot.now_ms < self.next_ms {
            return;
        }
        let (thick, delta_ms) =
            (plot.now_ms < plot.after_deltas_ms(THICK_DELTAS), plot.charter.delta_ms);
        self.next_ms = plot.now_ms + if thick { delta_ms.div_ceil(3) } else { 2 * delta_ms };
        plot.wake_at(self.next_ms);
        let baits = if thick { TARGET_BAITS } else { 0 };
        self.volleys += 1;
        let turn = self.volleys + usize::from(plot.me().unwrap_or(0));
        let (attack, volley) = VOLLEYS[turn % VOLLEYS.len()];
        if let Some(bytes) = volley(self, plot) {
            let (target, bait) = (target(plot), bait(plot));
            for copy in [&bytes; TARGET_COPIES].into_iter().chain(vec![&bait; baits]) {
                plot.post_bytes(target.clone(), copy.clone(), Lane::Urgent);
            }
            plot.post_bytes(plot.victims(), bytes, Lane::Urgent);
            plot.count(attack);
        }
    }
}

impl Flood {
    fn garbage(&self, plot: &mut Plot) -> Option<Bytes> {
        let mut bytes = vec![VERSION; plot.rng.gen_range(2..1000)];
        plot.rng.fill_bytes(&mut bytes[1..]);
        Some(bytes.into())
    }

    fn replay(&self, plot: &mut Plot) -> Option<Bytes> {
        self.overheard.iter().choose(&mut plot.rng).cloned()
    }

    /// Most of these still decode, and fail only at a signature.
    fn damaged_replay(&self, plot: &mut Plot) -> Option<Bytes> {
        let mut bytes = self.replay(plot)?.to_vec();
        *bytes.choose_mut(&mut plot.rng)? ^= 1;
        Some(bytes.into())
    }

    /// For a nonce that the signer never drew, among the right number of signers or far too many.
    fn share_request(&self, plot: &mut Plot) -> Option<Bytes> {
        let share = plot.pool.shares().values().next()?;
        let commitment = Nonce::draw(share, &mut plot.rng).commitment();
        let counts = [plot.roster().quorum().honest_alone(), plot.roster().stations.len()];
        let seats = Seats::all(*counts.choose(&mut plot.rng)?);
        let signers = seats.iter().map(|seat| (seat, commitment)).collect();
        let request = Signing::Request { attempt: plot.rng.r#gen(), signers };
        Some(Message::Signing(open_hearing(plot), request).encode())
    }

    fn forged_reading(&self, plot: &mut Plot) -> Option<Bytes> {
        let (epoch, level_mm) = (plot.epoch() + 1, plot.rng.r#gen());
        Some(Message::Signed { epoch, level_mm, signature: plot.identity.sign(b"") }.encode())
    }

    /// A few bytes that ask for thousands.
    fn history_request(&self, plot: &mut Plot) -> Option<Bytes> {
        let window = Window::of(past_epoch(plot));
        let generation = plot.roster().generation;
        let ask = Ask { generation, window, wanted: Mask::MAX, with_readings: true };
        Some(Message::Ask(ask).encode())
    }

    /// Well formed, and for an epoch that is not yet signed, so that it has to be checked.
    fn forged_permit(&self, plot: &mut Plot) -> Option<Bytes> {
        let (roster, signature) = (plot.roster(), plot.identity.sign(b""));
        let signed_by = |count: usize| {
            Endorsements((0..=Seat::MAX).take(count).map(|seat| (seat, signature)).collect())
        };
        let level_mm = plot.rng.r#gen();
        let mut motion = plot.motion(level_mm);
        motion.epoch += 1;
        let resolution = Resolution { motion, decides: signed_by(roster.quorum().honest_alone()) };
        let stamps = signed_by(roster.witness_quorum().majority());
        Some(Message::Permit(PermitProof { resolution, stamps }).encode())
    }

    /// Each would open a sitting, and so take memory, if nothing bounded them.
    fn false_hearing(&self, plot: &mut Plot) -> Option<Bytes> {
        let slot = Slot::reading(plot.rng.gen_range(0..=plot.epoch()));
        Some(Message::Signing(Hearing::usual(slot, plot.epoch()), Signing::Nudge).encode())
    }
}

/// The shortest message that earns a signed reading in return. Enough of them fill an uplink.
fn bait(plot: &Plot) -> Bytes {
    let slot = Slot::reading(plot.epoch() - 1);
    Message::Signing(Hearing::usual(slot, plot.epoch()), Signing::Nudge).encode()
}

/// The leader, or else the first honest station in line.
fn target(plot: &Plot) -> Vec<NodeKey> {
    let (term, _) = plot.dossier().term.unwrap_or_default();
    let in_line = leaders(&plot.roster(), term).into_iter();
    plot.keys(in_line.filter(|seat| plot.honest().contains(*seat)).take(1).collect())
}

fn past_epoch(plot: &mut Plot) -> u64 {
    let epochs = plot.roster().first_epoch.min(plot.epoch())..=plot.epoch();
    plot.rng.gen_range(epochs)
}

/// Once an epoch the whole gang sends one victim the longest message that a transport carries,
/// and one a byte longer.
fn oversized(plot: &mut Plot) {
    let Some(victim) = plot.victims().choose(&mut plot.dice("victim")).copied() else { return };
    for length in [MAX_MESSAGE_BYTES, MAX_MESSAGE_BYTES + 1] {
        plot.post_bytes(vec![victim], vec![VERSION; length].into(), Lane::Bulk);
    }
    plot.count("oversized_sent");
}
