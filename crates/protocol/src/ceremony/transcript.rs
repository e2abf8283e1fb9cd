//! What the members say in each phase, and what follows from it.
//!
//! The [`Roll`] follows from the hellos, and the joint [`Appraisal`] from the stations' own. All
//! honest members are delivered those alike. Their [`Table`]s may differ, but not in a dealing that
//! is jointly held sound. No secret depends on any of this being the same.

use std::collections::{BTreeMap, BTreeSet};

use basin_threshold::{
    CheckedDealing, Complaint, Dealing, DecryptionKey, EncryptionKey, Holder, Piece, Recipient,
    Share, Sharing, Terms,
};
use rand_chacha::ChaCha20Rng;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::Failure;
use super::agenda::{Agenda, Pace};
use super::exchange::Value;
use crate::seats::{Seat, Seats};
use crate::statement::{Digest, digest};

/// A member's value in the phase of keys.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    /// A member that only deals has none.
    pub key: Option<EncryptionKey>,
    /// Whether it can deal from each of [`Agenda::sources`]; at the founding, whether it will deal.
    pub offers: Vec<bool>,
    pub zeal: Zeal,
    /// Whatever else the caller wants all members to agree that this one said.
    pub note: Vec<u8>,
}

/// Whether a member wants the attempt to go on to the dealings, which are its costly part. It goes
/// on if a quorum of stations wants that. Then everybody takes part, so that none is left without a share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Zeal {
    Resting,
    /// Only if all [newcomers](Agenda::newcomers) are there.
    Patient,
    Eager,
    /// It has reason to think that too few honest stations hold the newest sharing.
    Doubtful,
    /// So many steady attempts have failed that any sharing may be the one with an honest quorum.
    Desperate,
}

/// A dealer's value in the phase of dealings.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deal {
    /// The [`Roll`] that it encrypted to. A dealer that a bad network showed other keys is left
    /// out, where it would otherwise be convicted of pieces that nobody can open.
    pub roll: Digest,
    pub dealing: Dealing,
}

/// A holder's value in the phase of complaints, by dealer.
pub type Complaints = BTreeMap<Seat, Complaint>;

/// A station's value in the phase of appraisals.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Appraisal {
    /// The dealers whose dealings came promptly, and against which it has seen no rival or complaint.
    pub sound: BTreeSet<Seat>,
    /// Those that it has seen proved to have dealt a bad piece.
    pub convicted: BTreeSet<Seat>,
}

impl Appraisal {
    /// What more stations have said than can lie.
    pub fn joint(agenda: &Agenda, values: &BTreeMap<Seat, &Value>) -> Self {
        let of_stations = decoded::<Self>(values).filter(|(member, _)| agenda.is_station(*member));
        let appraisals: Vec<_> = of_stations.map(|(_, appraisal)| appraisal).collect();
        let carried = |named: fn(&Self) -> &BTreeSet<Seat>| {
            let votes = |member| appraisals.iter().filter(|it| named(it).contains(&member)).count();
            let members = (0..).take(agenda.members().len());
            members.filter(|member| votes(*member) >= agenda.quorum().one_honest()).collect()
        };
        Self { sound: carried(|it| &it.sound), convicted: carried(|it| &it.convicted) }
    }
}

/// Who takes part, as the phase of keys showed.
pub struct Roll {
    pub digest: Digest,
    /// How many members had spoken.
    pub heard: usize,
    /// With the source that is dealt.
    pub terms: Terms,
    /// By member.
    pub recipients: BTreeMap<Seat, Recipient>,
    /// By member, the seat that it deals for.
    pub dealers: BTreeMap<Seat, Holder>,
    /// Those of the present roster's stations.
    pub notes: Vec<Vec<u8>>,
}

impl Roll {
    pub fn is_postponed(agenda: &Agenda, values: &BTreeMap<Seat, &Value>) -> bool {
        let all_there = agenda.newcomers().all(|member| values.contains_key(&member));
        let enough = if all_there { Zeal::Patient } else { Zeal::Eager };
        let hellos = decoded::<Hello>(values).filter(|(member, _)| agenda.is_station(*member));
        let willing = hellos.filter(|(_, hello)| hello.zeal >= enough);
        willing.count() < agenda.quorum().honest_alone()
    }

    pub fn call(
        agenda: &Agenda,
        terms: &Terms,
        values: &BTreeMap<Seat, &Value>,
    ) -> Result<Self, Failure> {
        let holders = values.keys().filter_map(|&member| agenda.new_seat(member));
        if holders.count() < terms.threshold {
            return Err(Failure::TooFewHolders);
        }
        if Self::is_postponed(agenda, values) {
            return Err(Failure::Postponed);
        }
        let hellos: BTreeMap<_, Hello> = decoded(values).collect();
        let recipient = |(&member, hello): (&Seat, &Hello)| {
            Some((member, hello.key.as_ref()?.check(terms, agenda.new_seat(member)?).ok()?))
        };
        let recipients: BTreeMap<_, _> = hellos.iter().filter_map(recipient).collect();
        if recipients.len() < terms.threshold {
            return Err(Failure::TooFewHolders);
        }
        let (source, mut dealers) = choose_source(agenda, &hellos).ok_or(Failure::TooFewDealers)?;
        let terms = Terms { previous: agenda.sources.get(source).cloned(), ..terms.clone() };
        // A quorum includes an honest dealer. More are of use only where cheats are thrown out.
        if agenda.pace == Pace::Quick {
            dealers = dealers.into_iter().take(terms.dealings_needed()).collect();
        }
        let of_stations = hellos.into_iter().filter(|(member, _)| agenda.is_station(*member));
        let notes = of_stations.map(|(_, hello)| hello.note).collect();
        let (digest, heard) = (digest("ceremony roll", values), values.len());
        Ok(Self { digest, heard, terms, recipients, dealers, notes })
    }

    /// The seats of the new roster that get pieces.
    pub fn holders(&self) -> Seats {
        self.recipients.values().map(Recipient::holder).collect()
    }
}

/// The place of the source to deal from, and those who offer it.
///
/// Liars may offer what they will not deal, so nobody can tell which source has a quorum of honest
/// holders. Each that a quorum offers has its turn, but gives way to a newer one which the same
/// members offer too. So older sources are dealt only while somebody holds one and lacks the newest.
///
/// A steady attempt is too long to lose that way, so there the turns begin only when an honest
/// station is [desperate](Zeal::Desperate). If one is [doubtful](Zeal::Doubtful), it is the turn of
/// the second newest.
fn choose_source(
    agenda: &Agenda,
    hellos: &BTreeMap<Seat, Hello>,
) -> Option<(usize, BTreeMap<Seat, Holder>)> {
    let dealers_of = |source: usize| -> BTreeMap<Seat, Holder> {
        let offering = hellos.iter().filter(|(_, hello)| hello.offers.get(source) == Some(&true));
        offering.filter_map(|(&member, _)| Some((member, agenda.old_seat(member)?))).collect()
    };
    let offered: Vec<_> = (0..agenda.sources.len().max(1)).map(dealers_of).collect();
    let has_quorum = |source: &usize| {
        offered[*source].values().collect::<BTreeSet<_>>().len() >= agenda.quorum().honest_alone()
    };
    let is_honestly = |zeal| {
        let so =
            hellos.iter().filter(|(member, it)| agenda.is_station(**member) && it.zeal >= zeal);
        so.count() >= agenda.quorum().one_honest()
    };
    let takes_turns = agenda.pace != Pace::Steady || is_honestly(Zeal::Desperate);
    let turn = if takes_turns { agenda.turn } else { is_honestly(Zeal::Doubtful).into() };
    let turn = (turn % offered.len() as u64) as usize;
    let due = (0..=turn).rev().chain((turn..offered.len()).rev()).find(has_quorum)?;
    let covers = |dealers: &BTreeMap<_, _>| offered[due].keys().all(|it| dealers.contains_key(it));
    offered.iter().cloned().enumerate().find(|(_, dealers)| covers(dealers))
}

/// The dealings that are sound as far as anybody can see, and this member's pieces of them.
#[derive(Default)]
pub struct Table {
    dealings: BTreeMap<Seat, CheckedDealing>,
    pieces: BTreeMap<Seat, Piece>,
}

impl Table {
    /// Adds the dealings that it does not have yet.
    pub fn lay(
        &mut self,
        roll: &Roll,
        key: Option<&DecryptionKey>,
        mut values: BTreeMap<Seat, &Value>,
    ) {
        let sound = |(dealer, deal): (Seat, Deal)| {
            let seat = roll.dealers.get(&dealer).filter(|_| deal.roll == roll.digest)?;
            let dealing = deal.dealing.screen(&roll.terms, *seat).ok()?;
            dealing.holders().eq(roll.holders().iter()).then_some((dealer, dealing))
        };
        values.retain(|dealer, _| !self.dealings.contains_key(dealer));
        for (dealer, dealing) in decoded(&values).filter_map(sound) {
            self.pieces.extend(key.and_then(|key| dealing.open(key)).map(|piece| (dealer, piece)));
            self.dealings.insert(dealer, dealing);
        }
    }

    pub fn keep_only(&mut self, dealers: &BTreeSet<Seat>) {
        self.dealings.retain(|dealer, _| dealers.contains(dealer));
    }

    pub fn complaints(&self, key: &DecryptionKey, rng: &mut ChaCha20Rng) -> Complaints {
        let bad = self.dealings.iter().filter(|(dealer, _)| !self.pieces.contains_key(dealer));
        bad.map(|(dealer, dealing)| (*dealer, dealing.complain(key, rng))).collect()
    }

    /// This station's appraisal. A convicted dealing stays on the table: the complaint may be a
    /// liar's, which no other station was shown.
    ///
    /// A holder is heard only up to its first false complaint, which bounds the work that liars can
    /// cause. An honest one makes none about a `prompt` dealing, for it holds the same.
    pub fn judge(
        &self,
        roll: &Roll,
        prompt: BTreeSet<Seat>,
        values: &BTreeMap<Seat, &Value>,
    ) -> Appraisal {
        let mut appraisal = Appraisal { sound: prompt, convicted: BTreeSet::new() };
        appraisal.sound.retain(|dealer| self.dealings.contains_key(dealer));
        for (member, complaints) in decoded::<Complaints>(values) {
            let Some(&recipient) = roll.recipients.get(&member) else { continue };
            for (dealer, complaint) in complaints {
                if !appraisal.sound.contains(&dealer) {
                    continue;
                }
                if !self.dealings[&dealer].is_convicted_by(&complaint, recipient) {
                    break;
                }
                appraisal.sound.remove(&dealer);
                appraisal.convicted.insert(dealer);
            }
        }
        appraisal
    }

    /// The new sharing, and the share of `holder` in it. Dealings are tested for their order only
    /// if their sum shows the need.
    pub fn combine(
        &self,
        terms: &Terms,
        holder: Option<Holder>,
    ) -> Result<(Sharing, Option<Share>), Failure> {
        let (sharing, pieces) = (self.add_up(terms, |_| true))
            .or_else(|| self.add_up(terms, CheckedDealing::is_of_prime_order))
            .ok_or(Failure::TooFewDealers)?;
        let share = holder.map(|holder| terms.combine_pieces(&sharing, holder, &pieces));
        let share = share.transpose().map_err(|_| Failure::BadPiece)?;
        Ok((sharing, share))
    }

    /// The sum of the first quorum of such dealings, which includes an honest one, and this
    /// member's pieces of them.
    fn add_up(
        &self,
        terms: &Terms,
        is_fit: fn(&CheckedDealing) -> bool,
    ) -> Option<(Sharing, BTreeMap<Holder, &Piece>)> {
        let enough = Some(&self.dealings).filter(|it| it.len() >= terms.dealings_needed())?;
        // Liars may have passed one seat's share to its next station, and deal it twice.
        let mut seats = BTreeSet::new();
        let fit = enough.iter().filter(|(_, it)| is_fit(it) && seats.insert(it.dealer()));
        let (members, dealings): (Vec<_>, Vec<_>) = fit.take(terms.dealings_needed()).unzip();
        let piece =
            |(member, it): (&Seat, &&CheckedDealing)| Some((it.dealer(), self.pieces.get(member)?));
        let pieces = members.into_iter().zip(&dealings).filter_map(piece).collect();
        Some((terms.combine(&dealings).ok()?, pieces))
    }
}

fn decoded<T: DeserializeOwned>(
    values: &BTreeMap<Seat, &Value>,
) -> impl Iterator<Item = (Seat, T)> {
    values.iter().filter_map(|(member, value)| Some((*member, postcard::from_bytes(value).ok()?)))
}
