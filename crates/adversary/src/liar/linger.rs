//! A leader that is as slow as it can be without ever being deposed.
//!
//! It gets a certificate from two stations, and shows it just before everybody would complain. It
//! mints the signature, and shows that just before an honest coordinator would have made one.

use std::collections::BTreeMap;

use basin_protocol::agreement::flood::Flood;
use basin_protocol::wire::{Message, Signing, Step};
use basin_reading::NodeKey;

use super::forgery::Pull;
use super::mint::Mint;
use super::{Letter, Plot, Trick};

#[derive(Default)]
pub struct Linger {
    mint: Mint,
    proposed: bool,
    certified: bool,
    signed: Option<Message>,
    /// How often each signer has said that it is ready. It says so again at every wave.
    waves: BTreeMap<NodeKey, usize>,
}

impl Linger {
    fn lead(&mut self, plot: &mut Plot) -> Option<()> {
        if !self.proposed && plot.has_all_reports() {
            self.proposed = true;
            let proposal = plot.proposal(plot.honest(), Pull::Up)?;
            plot.post(plot.step(plot.dupes(), Step::Proposal(proposal)));
        }
        if !self.certified && plot.has_come(plot.last_moment_ms(Flood::START)) {
            let certificate = plot.certificate(*plot.certifiable_mm().first()?)?;
            self.certified = true;
            let everybody = plot.honest().with(plot.liars());
            plot.post_and_confide(plot.step(everybody, plot.own_relay(certificate)));
            plot.count("last_moment_certificates");
        }
        self.signed = self.signed.take().or_else(|| self.mint.advance(plot));
        let signed = self.signed.take_if(|_| self.waves.values().any(|waves| *waves > 1))?;
        plot.post(Letter::urgent(plot.victims(), signed.clone()));
        plot.post_and_confide(Letter::urgent(plot.keys(plot.liars()), signed));
        plot.count("last_moment_signatures");
        Some(())
    }
}

impl Trick for Linger {
    fn open(&mut self, _plot: &mut Plot) {
        *self = Self::default();
    }

    fn hear(&mut self, plot: &mut Plot, from: NodeKey, message: &Message) -> bool {
        if matches!(message, Message::Signing(_, Signing::Ready { .. })) && !plot.gang.has(&from) {
            *self.waves.entry(from).or_default() += 1;
        }
        !plot.gang_leads() || !self.mint.take(plot, from, message)
    }

    fn say(&mut self, plot: &mut Plot, letter: Letter) -> Option<Letter> {
        let would_help = match &letter.message {
            Message::Epoch { step, .. } => !matches!(step, Step::Report { .. }),
            message => matches!(message, Message::Signing(..)),
        };
        (!would_help || !plot.gang_leads()).then_some(letter)
    }

    fn act(&mut self, plot: &mut Plot) {
        if plot.i_lead() {
            self.lead(plot);
        }
    }
}
