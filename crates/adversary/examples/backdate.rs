//! Gives a stopped test reach a history, for `scripts/bench-history`.
//!
//! `backdate CHARTER ARCHIVE SHARE_FILE...` puts the key together from a quorum of share files,
//! which only a thief of all those disks could, and signs every epoch from the archive's newest to now.

use std::path::Path;
use std::time::{SystemTime, UNIX_EPOCH};
use std::{env, fs, thread};

use anyhow::{Context, Result, bail};
use basin_adversary::sim::Loot;
use basin_archive::Store;
use basin_node::CharterFile;
use basin_protocol::keys::Vault;
use basin_protocol::machine::{Label, Saved};
use basin_reading::{Epoch, Outcome, Reading, Signature};
use ed25519_dalek::VerifyingKey;
use ed25519_dalek::hazmat::{ExpandedSecretKey, raw_sign};
use sha2::Sha512;

const THREADS: usize = 4;
const BATCH_EPOCHS: usize = 10_000;
/// What a share's file holds before and after the share.
const FRAME_BYTES: (usize, usize) = (12, 4);

fn main() -> Result<()> {
    let arguments: Vec<String> = env::args().skip(1).collect();
    let [charter, archive, share_files @ ..] = &arguments[..] else {
        bail!("usage: backdate CHARTER ARCHIVE SHARE_FILE...");
    };
    let charter = CharterFile::load(Path::new(charter))?;
    let secret = steal_key(share_files)?;
    let public = VerifyingKey::from(&secret);
    let store = Store::open(Path::new(archive), charter.reach)?;
    let now_ms = SystemTime::now().duration_since(UNIX_EPOCH)?.as_millis() as u64;
    let first = store.newest(0..=Epoch::MAX).context("the archive is empty")? + 1;
    let epochs: Vec<Epoch> = (first..charter.schedule.epoch_at(now_ms)).collect();

    let sign = |&epoch: &Epoch| {
        let level_mm = 3000 + (epoch % 500) as i32;
        let message = Reading::new(charter.reach, charter.schedule, epoch, level_mm).message();
        let signature = raw_sign::<Sha512>(&secret, message.as_bytes(), &public).to_bytes();
        (epoch, Outcome::Signed { level_mm, signature: Signature::from_bytes(&signature) })
    };
    let fill = |epochs: &[Epoch]| {
        let mut batches = epochs.chunks(BATCH_EPOCHS);
        batches.try_for_each(|batch| {
            store.record(&batch.iter().map(sign).collect::<Vec<_>>()).map(drop)
        })
    };
    thread::scope(|scope| {
        let parts = epochs.chunks(epochs.len().div_ceil(THREADS).max(1));
        let workers: Vec<_> = parts.map(|part| scope.spawn(|| fill(part))).collect();
        workers.into_iter().try_for_each(|worker| worker.join().expect("signing does not panic"))
    })?;
    println!("signed {} readings", epochs.len());
    Ok(())
}

fn steal_key(share_files: &[String]) -> Result<ExpandedSecretKey> {
    let mut loot = Loot::default();
    for file in share_files {
        let bytes = fs::read(file)?;
        let saved = bytes.get(FRAME_BYTES.0..bytes.len().saturating_sub(FRAME_BYTES.1));
        let saved = saved.unwrap_or_default().to_vec().into();
        let vault = Vault::open(&Saved::from([(Label("secret-share-0".into()), saved)]));
        let held = vault.shares().next().context("a file holds no share")?;
        loot.take(&held.sharing, &held.share);
    }
    Ok(ExpandedSecretKey { scalar: loot.key().context("too few shares")?, hash_prefix: [0; 32] })
}
