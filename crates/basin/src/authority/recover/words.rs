//! A recovery in words: all that it orders, and what the operator vouches for by signing it.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::Result;
use basin_protocol::disaster_recovery::{Draft, Finding};
use basin_protocol::orders::List;
use basin_protocol::roster::{Amendment, KnownRoster, Recovery, Rosters};
use basin_protocol::statement::Signed;
use basin_reading::Member;

use super::order::Checked;
use crate::authority::bundle::RecoveryOrder;
use crate::authority::register::Register;
use crate::authority::words::{change, place};
use crate::shared::show;
use crate::shared::system::say;

/// It leaves out the hash, which a keeper must have from the authority and not from the file.
pub fn show(orders: &[RecoveryOrder]) -> Result<()> {
    let orders = orders.iter().map(RecoveryOrder::check).collect::<Result<Vec<_>>>()?;
    for it in &orders {
        let evictions = evictions(&it.register, it.evictions.as_ref());
        say([lines(&it.register, &it.recovery), evictions].concat().join("\n"))?;
    }
    say(vouching(&orders))
}

pub fn draft(register: &Register, draft: &Draft) -> String {
    let Finding { record, holders, needed, epoch, dropped, rosters, .. } = &draft.finding;
    let mut lines = lines(register, &draft.recovery);
    lines.push(format!(
        "  The log resumes from record {}, of {}. At {}, {} stations held its shares.",
        record.entry.slot,
        show::time(record.entry.time_ms),
        show::time(rosters.schedule().tick_ms(*epoch)),
        holders.len()
    ));
    if holders.len() < *needed {
        lines.push(format!(
            "  It takes {needed} to sign. YOU VOUCH that the other stations are lost for good. No reading \
             comes until you rebuild their seats."
        ));
    }
    if draft.takes_a_page_back {
        lines.push(
            "  It takes back a page that is not signed, and that leaves a reading out.".into(),
        );
    }
    for branch in dropped {
        let undone = steps(branch, branch.beyond(rosters));
        lines.extend(undone.iter().map(|it| format!("  It UNDOES, of another branch, {it}.")));
    }
    lines.join("\n")
}

/// What each of these rosters of a branch was made for.
fn steps(branch: &Rosters, rosters: &[Arc<KnownRoster>]) -> Vec<String> {
    let no_list = List { number: 0, expires_ms: 0, steps: Vec::new(), without: BTreeSet::new() };
    let (names, schedule) = (Register::from(branch.clone()), branch.schedule());
    let step = |it: &Amendment| {
        let date = show::time(schedule.tick_ms(it.from_epoch));
        let what = change(&names, &no_list, &it.change);
        format!("roster {} of {date}, which was to {what}", it.generation)
    };
    rosters.iter().flat_map(|it| &it.amendment).map(step).collect()
}

/// Why the signer refuses a fork, and what tells its branches apart.
pub fn rivals(Finding { rivals, rosters, .. }: &Finding) -> String {
    let mut lines = vec![
        "its rosters have forked, and either branch could be forged with stolen keys of witnesses. \
         Compare them with what `basin order send` has reported, and name the true one"
            .to_owned(),
    ];
    for branch in rivals {
        let tip = branch.newest().scope;
        let remark = if tip == rosters.newest().scope { ", which has the best record" } else { "" };
        lines.push(format!("--branch {tip}{remark}"));
        let own = rivals.iter().map(|other| branch.beyond(other)).max_by_key(|it| it.len());
        lines.extend(steps(branch, own.unwrap_or_default()).iter().map(|it| format!("  {it}")));
    }
    lines.join("\n")
}

pub fn evictions(register: &Register, list: Option<&Signed<List>>) -> Vec<String> {
    let Some(Signed { statement: list, .. }) = list else { return Vec::new() };
    let steps = list.steps.iter().map(|it| change(register, list, &it.change));
    steps
        .map(|it| format!("  Straight afterwards, list {} will again {it}.", list.number))
        .collect()
}

fn lines(register: &Register, recovery: &Recovery) -> Vec<String> {
    let before = register.newest();
    let names = Vec::from_iter(recovery.witnesses.iter().map(|it| it.name.as_str())).join(", ");
    let mut lines = vec![format!(
        "{}, at roster {}: recovery {}, with the witnesses {names}",
        before.reach, before.generation, recovery.number
    )];
    for Member { name, key, peer, http } in &recovery.witnesses {
        match before.witnesses.iter().find(|it| it.key == *key) {
            None => lines
                .push(format!("  {name} is new, at {}, with the key {key}.", place(peer, http))),
            Some(_) if recovery.absent.contains(key) => lines.push(format!(
                "  {name} is lost, and its seat stays empty. Swap it as soon as you can."
            )),
            Some(old) if (&old.name, &old.peer, &old.http) != (name, peer, http) => {
                lines.push(format!("  {name} moves to {}.", place(peer, http)));
            }
            Some(_) => {}
        }
    }
    if recovery.delta_ms != before.delta_ms() {
        lines.push(format!("  It sets delta_ms to {}.", recovery.delta_ms));
    }
    lines
}

pub fn vouching(orders: &[Checked]) -> String {
    let lost = BTreeSet::from_iter(orders.iter().flat_map(Checked::lost).map(|it| it.name));
    let (lost, others) =
        (Vec::from_iter(lost).join(", "), "that was ever ordered and is not listed");
    let stopped = match lost.as_str() {
        "" => format!("any witness {others} above is"),
        _ => format!("{lost}, and any other witness {others} above, are"),
    };
    format!(
        "YOU VOUCH that {stopped} stopped for good: destroyed, or switched off and without an \
         identity.key. If such witnesses are only cut off, one epoch can get two different signed \
         readings.\n\
         Readings pause for about four epochs. Epochs that have no outcome by then may stay unknown \
         for ever. Unfinished orders are cancelled. A witness that has countersigned takes no part in \
         the log until the recovery is finished."
    )
}
