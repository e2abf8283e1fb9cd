//! Abuses each round of the witnesses' consensus that it leads (C3, C4, K2-K7).
//!
//! Where there is a record to propose, half of the honest witnesses get it and half a twin that
//! favours the gang. Where there is none, they get the last one again. For an epoch it passes over
//! the lock that it was shown, and proposes `missed` to one half.

use basin_protocol::consensus::{self, Motion, Proposal, Round, Span, Value, round_at, round_ms};
use basin_protocol::log::{Deed, Entry, PlanResult, Record};
use basin_protocol::statement::Signed;
use basin_protocol::verdict::Verdict;
use basin_protocol::wire::{Message, ToWitness};

use super::{Letter, Plot, Trick};

#[derive(Default)]
pub struct BadRecords {
    /// The last round that it has made use of.
    abused: Round,
}

impl Trick for BadRecords {
    fn say(&mut self, plot: &mut Plot, mut letter: Letter) -> Option<Letter> {
        let twin = match &letter.message {
            Message::ToWitness(ToWitness::Records(message)) => own(plot, message).and_then(|it| {
                self.abused = it.round;
                let Entry { deed, .. } = &it.motions.first()?.value().entry;
                Some((propose(plot, it.round, twin(plot, deed))?, "double_records"))
            }),
            Message::ToWitness(ToWitness::Epochs(message)) => {
                own(plot, message).and_then(|it| Some((overrule(plot, it)?, "locks_passed_over")))
            }
            _ => None,
        };
        if let Some((message, attack)) = twin {
            let honest = plot.outside_gang(letter.to.clone());
            let to = honest[honest.len() / 2..].to_vec();
            letter.to.retain(|witness| !to.contains(witness));
            plot.post(Letter { to, message });
            plot.count(attack);
        }
        Some(letter)
    }

    fn act(&mut self, plot: &mut Plot) {
        let roster = plot.roster();
        let round = round_at(&roster, plot.now_ms);
        let leads = consensus::leader(&roster, round) == plot.me();
        if leads && self.abused < round && plot.has_come(round + round_ms(&roster) / 4) {
            self.abused = round;
            let stale = plot.known().log.head().map(|head| head.value.entry.deed.clone());
            if let Some(message) = stale.and_then(|deed| propose(plot, round, deed)) {
                plot.post(Letter { to: plot.honest_witnesses(), message });
                plot.count("stale_records");
            }
        }
    }
}

/// The proposal, if this liar has made it.
fn own<'a, V>(plot: &Plot, message: &'a consensus::Message<V>) -> Option<&'a Proposal<V>> {
    let consensus::Message::Proposal(Signed { statement, .. }) = message else { return None };
    let roster = plot.known().rosters.get(statement.generation)?;
    (consensus::leader(roster, statement.round) == plot.me()).then_some(statement)
}

fn signed<V: Value>(plot: &Plot, proposal: Proposal<V>) -> Option<consensus::Message<V>> {
    let scope = plot.known().rosters.get(proposal.generation)?.scope;
    Some(consensus::Message::Proposal(Signed::new(proposal, scope, &plot.identity)))
}

fn overrule(plot: &Plot, proposal: &Proposal<Verdict>) -> Option<Message> {
    let motions = proposal.motions.iter().map(|it| Motion::Fresh(it.span(), Verdict::Missed));
    let fresh = Proposal { motions: motions.collect(), ..proposal.clone() };
    let message = signed(plot, (fresh != *proposal).then_some(fresh)?)?;
    Some(Message::ToWitness(ToWitness::Epochs(message)))
}

/// A record for the next slot, with the state that follows from it.
fn propose(plot: &Plot, round: Round, deed: Deed) -> Option<Message> {
    let (log, rosters) = (&plot.known().log, &plot.known().rosters);
    let (slot, roster) = (log.next_slot(), rosters.newest());
    let is_new = roster.generation > log.generation();
    let before = if is_new { log.state().under_new_roster() } else { log.state().clone() };
    let generation = roster.generation + u64::from(deed.makes_a_roster());
    let entry = Entry { slot, generation, time_ms: round, deed };
    let record = Record { state: before.after(&entry, roster, rosters), entry };
    let motions = vec![Motion::Fresh(Span::one(slot), record)];
    let message = signed(plot, Proposal { round, generation: log.generation(), motions })?;
    Some(Message::ToWitness(ToWitness::Records(Box::new(message))))
}

fn twin(plot: &Plot, deed: &Deed) -> Deed {
    let mut twin = deed.clone();
    match &mut twin {
        Deed::Plan(plan) => {
            let mut honest =
                plan.keys.iter().filter(|(_, it)| !plot.gang.has(&it.statement.author));
            let victim = honest.next().map(|(seat, _)| *seat);
            plan.keys.retain(|seat, _| Some(*seat) != victim);
        }
        Deed::Result(result) => _ = favour_the_gang(plot, result),
        Deed::Page(page, _) => page.missed = vec![page.last_epoch],
        Deed::Pages(.., blanks) => *blanks = blanks.wrapping_add(1),
        Deed::Start(key) => key.reverse(),
        Deed::Adoption(list) => list.statement.steps.reverse(),
        Deed::Enactment(enactment) => enactment.from_epoch -= 1,
        Deed::Erasure(_)
        | Deed::Failure
        | Deed::Recovery
        | Deed::Resumption
        | Deed::Pass
        | Deed::Notice => {}
    }
    if twin == *deed { Deed::Failure } else { twin }
}

/// The gang's dealings, convicted or not, and then the honest ones from the last seat down.
fn favour_the_gang(plot: &Plot, result: &mut PlanResult) -> Option<()> {
    let (terms, log) = (result.plan.terms(&plot.known().rosters), &plot.known().log);
    let mut held: Vec<_> =
        log.dealings(result.plan.slot).map(|(name, it, _)| (name.1, it)).collect();
    held.dedup_by_key(|(_, dealt)| dealt.statement.dealer);
    held.reverse();
    held.sort_by_key(|(_, dealt)| !plot.liars().contains(dealt.statement.dealer));
    held.truncate(result.dealings.len());
    let checked: Vec<_> = held.iter().map(|(_, it)| it.reopen(&terms)).collect::<Option<_>>()?;
    result.sharing = terms.combine(&checked.iter().collect::<Vec<_>>()).ok()?;
    result.dealings = held.iter().map(|(digest, it)| (it.statement.dealer, *digest)).collect();
    Some(())
}
