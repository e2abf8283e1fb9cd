//! `bad-dealer`: deals bad shares, complains falsely and confirms falsely.
//!
//! Every quick attempt is spoiled, so that the reach must run the slow ones. There each liar plays
//! the [`Part`] of its rank in the gang, vouches for every liar and accuses every other dealer. If the gang has more liars than parts, one also objects once
//! the work is done, which leaves only the steady attempt. Half the gang then confirms whatever the
//! honest stations do, with or without a share; the rest confirm nothing, so that old shares stay.

use std::collections::BTreeMap;

use basin_protocol::broadcast::{Chain, Session};
use basin_protocol::ceremony::{
    self, Appraisal, Complaints, Deal, Hello, Phase, Speech, Value, value_digest,
};
use basin_protocol::seats::{Seat, keys_of};
use basin_protocol::statement::{Digest, decode, encode};
use basin_protocol::wire::Message;
use basin_protocol::{Identity, Lane, keeper};
use basin_reading::NodeKey;
use basin_threshold::{Dealing, DecryptionKey, Terms};

use super::{Letter, Plot, Trick};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Part {
    /// Deals soundly, and shows one honest station a second dealing: before the first, or just in
    /// time to be passed on. It shows it a second appraisal in the gang's last round.
    TwoFaced,
    /// Deals one honest station a piece that does not open.
    BadPiece,
    /// Accuses every honest dealer, with true proofs about good pieces.
    Accuser,
    /// Deals a polynomial one coefficient short, which would lower the threshold.
    ShortPolynomial,
}

const PARTS: [Part; 4] = [Part::TwoFaced, Part::BadPiece, Part::Accuser, Part::ShortPolynomial];

#[derive(Default)]
pub struct BadDealer {
    accusation: Option<Accusation>,
    confirmed: Option<Digest>,
}

/// An accuser announces a key of its own making, because the honest machine keeps its key hidden.
struct Accusation {
    terms: Terms,
    key: DecryptionKey,
    complaints: Complaints,
    to: Vec<NodeKey>,
    due_ms: Option<u64>,
}

impl Trick for BadDealer {
    fn hear(&mut self, plot: &mut Plot, from: NodeKey, message: &Message) -> bool {
        match message {
            _ if plot.gang.has(&from) => {}
            Message::Keeper(keeper::Message::Ceremony(heard)) => self.gather_complaint(plot, heard),
            Message::Keeper(keeper::Message::Confirm(generation)) => self.echo(plot, *generation),
            _ => {}
        }
        true
    }

    fn say(&mut self, plot: &mut Plot, letter: Letter) -> Option<Letter> {
        let said = match &letter.message {
            Message::Keeper(keeper::Message::Ceremony(said)) => said,
            Message::Keeper(keeper::Message::Confirm(_)) => {
                plot.count("confirmations_withheld");
                return None;
            }
            // The gang would never rest if it asked for the shares that its own tricks cost it.
            Message::Keeper(keeper::Message::Plea(plea)) if plot.liars().contains(plea.seat) => {
                return None;
            }
            _ => return Some(letter),
        };
        let Some(me) = plot.me() else { return Some(letter) };
        let speech = match (&said.speech, said.phase) {
            (Speech::Direct(hello), Phase::Keys) => return two_keys(plot, said, hello, &letter.to),
            (Speech::Chain(Chain { signatures, .. }, Some(value)), phase)
                if signatures.len() == 1 =>
            {
                let value = match (phase, part(plot, me)) {
                    (Phase::Keys, Part::Accuser) => {
                        self.own_key(plot, said.tag, value, &letter.to)?
                    }
                    (Phase::Dealings, part) => cheat(plot, said.tag, part, value)?,
                    (Phase::Appraisals, part) => false_appraisal(plot, said.tag, part)?,
                    _ => value.clone(),
                };
                chain(said.tag, phase, value, &[(me, &plot.identity)])
            }
            (Speech::Direct(_), Phase::Complaints) if part(plot, me) == Part::Accuser => {
                return None;
            }
            (Speech::Holdings(_), Phase::Appraisals) if rank(plot, me) == PARTS.len() => {
                plot.count("false_objections");
                Speech::Objection
            }
            _ => return Some(letter),
        };
        Some(bulk(letter.to.clone(), said.tag, said.phase, speech))
    }

    fn act(&mut self, plot: &mut Plot) {
        let due = |it: &mut Accusation| it.due_ms.is_some_and(|due_ms| due_ms <= plot.now_ms);
        let Some(it) = self.accusation.take_if(due) else { return };
        let speech = Speech::Direct(encode(&it.complaints));
        plot.post(bulk(it.to, it.terms.ceremony, Phase::Complaints, speech));
        it.complaints.iter().for_each(|_| plot.count("false_complaints"));
    }
}

impl BadDealer {
    fn own_key(
        &mut self,
        plot: &mut Plot,
        tag: Digest,
        hello: &Value,
        to: &[NodeKey],
    ) -> Option<Value> {
        let terms = terms(plot, tag);
        let (key, public) = DecryptionKey::draw(&terms, plot.me()?, &mut plot.rng);
        let (complaints, to) = (BTreeMap::new(), to.to_vec());
        self.accusation = Some(Accusation { terms, key, complaints, to, due_ms: None });
        Some(encode(&Hello { key: Some(public), ..decode(hello)? }))
    }

    fn gather_complaint(&mut self, plot: &mut Plot, heard: &ceremony::Message) {
        let ours = |it: &&mut Accusation| it.terms.ceremony == heard.tag;
        let Some(accusation) = self.accusation.as_mut().filter(ours) else { return };
        let (Phase::Dealings, Speech::Chain(chain, Some(deal))) = (heard.phase, &heard.speech)
        else {
            return;
        };
        let Some((deal, &(dealer, _))) = decode::<Deal>(deal).zip(chain.signatures.first()) else {
            return;
        };
        if let Ok(dealing) = deal.dealing.screen(&accusation.terms, dealer) {
            accusation.complaints.insert(dealer, dealing.complain(&accusation.key, &mut plot.rng));
            let due_ms = *accusation.due_ms.get_or_insert(plot.now_ms + round_ms(plot));
            plot.wake_at(due_ms);
        }
    }

    fn echo(&mut self, plot: &mut Plot, generation: Digest) {
        let confirms = plot.me().is_some_and(|me| rank(plot, me).is_multiple_of(2));
        if confirms && self.confirmed.replace(generation) != Some(generation) {
            let message = Message::Keeper(keeper::Message::Confirm(generation));
            plot.post(Letter { to: keys_of(&plot.roster().stations), message, lane: Lane::Bulk });
            plot.count("false_confirmations");
        }
    }
}

fn rank(plot: &Plot, seat: Seat) -> usize {
    plot.liars().iter().take_while(|liar| *liar != seat).count()
}

fn part(plot: &Plot, seat: Seat) -> Part {
    PARTS[rank(plot, seat) % PARTS.len()]
}

fn round_ms(plot: &Plot) -> u64 {
    keeper::Timetable::of(&plot.charter).round_ms
}

fn terms(plot: &Plot, ceremony: Digest) -> Terms {
    let quorum = plot.roster().quorum();
    Terms { ceremony, threshold: quorum.honest_alone(), holders: quorum.stations(), previous: None }
}

/// Shows every other honest station a second key, so that they deal to different rolls.
fn two_keys(
    plot: &mut Plot,
    said: &ceremony::Message,
    hello: &Value,
    to: &[NodeKey],
) -> Option<Letter> {
    let (_, key) = DecryptionKey::draw(&terms(plot, said.tag), plot.me()?, &mut plot.rng);
    let second = encode(&Hello { key: Some(key), ..decode(hello)? });
    let misled: Vec<_> = plot.keys(plot.honest()).into_iter().step_by(2).collect();
    let others = to.iter().copied().filter(|peer| !misled.contains(peer)).collect();
    plot.post(bulk(misled, said.tag, Phase::Keys, Speech::Direct(second)));
    plot.count("quick_attempts_spoiled");
    Some(bulk(others, said.tag, Phase::Keys, said.speech.clone()))
}

/// The dealing to send in place of `sound`.
fn cheat(plot: &mut Plot, tag: Digest, part: Part, sound: &Value) -> Option<Value> {
    let me = plot.me()?;
    let (bad, attack) = match part {
        Part::Accuser => return Some(sound.clone()),
        Part::TwoFaced => (spoil_piece(plot, sound)?, "second_dealings"),
        Part::BadPiece => (spoil_piece(plot, sound)?, "bad_pieces"),
        Part::ShortPolynomial => {
            let terms = terms(plot, tag);
            let short = Terms { threshold: terms.threshold - 1, ..terms };
            let dealing = Dealing::new(&short, me, None, &[], &mut plot.rng);
            (encode(&Deal { dealing, ..decode(sound)? }), "short_polynomials")
        }
    };
    plot.count(attack);
    // Seeing both, the honest machine leaves its own dealing out, as the others will.
    let second = chain(tag, Phase::Dealings, bad.clone(), &[(me, &plot.identity)]);
    plot.confide(plot.identity.key(), &bulk(vec![], tag, Phase::Dealings, second.clone()).message);
    if part != Part::TwoFaced {
        return Some(bad);
    }
    let letter = bulk(victim(plot), tag, Phase::Dealings, second);
    if (rank(plot, me) / PARTS.len()).is_multiple_of(2) {
        plot.post_at(plot.now_ms + 3 * round_ms(plot) - plot.charter.delta_ms, letter);
    } else {
        plot.post(letter);
    }
    Some(sound.clone())
}

/// A dealing ends with its ciphertexts, each after its holder's seat.
fn spoil_piece(plot: &Plot, deal: &Value) -> Option<Value> {
    const PIECE_BYTES: usize = 1 + 32 + 16;
    let mut deal = deal.clone();
    let mut pieces = deal.rchunks_exact_mut(PIECE_BYTES);
    pieces.find(|piece| plot.honest().contains(piece[0]))?[1] ^= 1;
    Some(deal)
}

fn false_appraisal(plot: &mut Plot, tag: Digest, part: Part) -> Option<Value> {
    let (me, phase) = (plot.me()?, Phase::Appraisals);
    if part == Part::TwoFaced {
        let (roster, gang) = (plot.roster(), plot.gang.clone());
        let mut signers: Vec<_> = gang.among(&roster.stations).collect();
        signers.sort_by_key(|(seat, _)| *seat != me);
        let last_ms = plot.now_ms + (signers.len() as u64 + 1) * round_ms(plot);
        let second = chain(tag, phase, encode(&Appraisal::default()), &signers);
        plot.post_at(last_ms - plot.charter.delta_ms, bulk(victim(plot), tag, phase, second));
    }
    plot.count("false_appraisals");
    let (sound, convicted) = (plot.liars().iter().collect(), plot.honest().iter().collect());
    Some(encode(&Appraisal { sound, convicted }))
}

fn victim(plot: &Plot) -> Vec<NodeKey> {
    plot.keys(plot.honest()).into_iter().take(1).collect()
}

fn chain(tag: Digest, phase: Phase, value: Value, signers: &[(Seat, &Identity)]) -> Speech {
    let session =
        Session { tag: phase.tag(&tag), members: Vec::new(), start_ms: 0, round_ms: 0, rounds: 0 };
    let signed = session.signed_bytes(signers[0].0, &value_digest(&value));
    let signatures = signers.iter().map(|(seat, identity)| (*seat, identity.sign(&signed)));
    Speech::Chain(
        Chain { signatures: signatures.collect(), value: value_digest(&value) },
        Some(value),
    )
}

fn bulk(to: Vec<NodeKey>, tag: Digest, phase: Phase, speech: Speech) -> Letter {
    let message = keeper::Message::Ceremony(ceremony::Message { tag, phase, speech });
    Letter { to, message: Message::Keeper(message), lane: Lane::Bulk }
}
