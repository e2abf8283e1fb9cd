//! One reach's signed recovery, as it travels from the authority to the keepers and the sender.

use std::path::Path;

use anyhow::{Context, Result, bail};
use basin_protocol::log::Entry;
use basin_protocol::orders::List;
use basin_protocol::roster::{Amendment, Approval, Authorized, Recovery};
use basin_protocol::statement::{Digest, Signed};
use basin_reading::Member;

use crate::authority::bundle::{Bundle, RecoveryOrder};
use crate::authority::register::Register;

/// An order that its reach's authority has signed.
pub struct Checked {
    pub register: Register,
    pub amendment: Amendment,
    pub recovery: Recovery,
    pub entries: Vec<Entry>,
    pub approval: Approval,
    pub evictions: Option<Signed<List>>,
}

impl RecoveryOrder {
    pub fn check(&self) -> Result<Checked> {
        let (register, amendment) = (self.chain.check()?, self.amendment.clone());
        let refused = || format!("the recovery of {} is refused", register.reach());
        let Authorized { before, approval, .. } =
            register.rosters().authorize(&amendment, 0).with_context(refused)?;
        let recovery = amendment.recovery().with_context(refused)?.0.clone();
        let (entries, evictions) = (self.entries.clone(), self.evictions.clone());
        Ok(Checked { register: before.into(), amendment, recovery, entries, approval, evictions })
    }
}

impl Checked {
    pub fn read_all(path: &Path) -> Result<Vec<Self>> {
        match Bundle::read(path)? {
            Bundle::Recovery(orders) => orders.iter().map(RecoveryOrder::check).collect(),
            _ => bail!("{} is not what `basin recover sign` writes", path.display()),
        }
    }

    pub fn countersigners(&self) -> impl Iterator<Item = &Member> {
        self.recovery.countersigners()
    }

    pub fn lost(&self) -> impl Iterator<Item = Member> {
        let before = self.register.rosters().newest().witnesses.iter();
        let lost = before.filter(|it| self.countersigners().all(|stays| stays.key != it.key));
        lost.map(|it| Member::clone(it))
    }
}

/// What each keeper enters. It covers all that the orders say, in every reach.
pub fn hash(orders: &[Checked]) -> Digest {
    Digest::of("recoveries", &Vec::from_iter(orders.iter().map(|it| (it.approval, &it.evictions))))
}
