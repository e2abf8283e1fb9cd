//! Prints what each operation costs for 16 of 30, as the best of many runs.
//!
//! `cargo run --release -p basin-threshold --example costs`

use std::collections::BTreeMap;
use std::hint::black_box;
use std::time::{Duration, Instant};

use basin_threshold::rehearsal::make_key;
use basin_threshold::{Dealing, DecryptionKey, Error, Nonce, Share, Terms, aggregate, sign};
use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;

const THRESHOLD: usize = 16;
const HOLDERS: usize = 30;
const RUNS: usize = 200;

fn report<T>(what: &str, mut work: impl FnMut() -> T) {
    let time = |_| {
        let started = Instant::now();
        black_box(work());
        started.elapsed()
    };
    println!("{what:44}{:>6} µs", (0..RUNS).map(time).min().unwrap_or(Duration::ZERO).as_micros());
}

fn main() -> Result<(), Error> {
    let rng = &mut ChaCha20Rng::seed_from_u64(0);
    let (sharing, shares) = make_key(THRESHOLD, HOLDERS, rng)?;
    // The same nonce every time, which is harmless only because the message is the same too.
    let nonce = |share| Nonce::draw(share, &mut ChaCha20Rng::seed_from_u64(1));
    let quorum = || shares.iter().take(THRESHOLD);
    let signers: BTreeMap<_, _> =
        quorum().map(|it| (it.holder(), nonce(it).commitment())).collect();
    let part = |share| sign(&sharing, share, nonce(share), b"", &signers);
    let parts = quorum().map(|it| Ok((Share::holder(it), part(it)?))).collect::<Result<_, _>>()?;
    report("draw a nonce", || nonce(&shares[0]));
    report("draw a nonce, decode the list and sign", || part(&shares[0]));
    report("decode the list and aggregate", || aggregate(&sharing, b"", &signers, &parts));
    report("the list's torsion tests, which are skipped", || {
        (0..2 * THRESHOLD).all(|_| black_box(ED25519_BASEPOINT_POINT).is_torsion_free())
    });

    let previous = Some(sharing.clone());
    let terms = Terms { ceremony: [0; 32], threshold: THRESHOLD, holders: HOLDERS, previous };
    let keys: Vec<_> = shares.iter().map(|it| DecryptionKey::draw(&[it.holder()], rng).0).collect();
    let recipients: Vec<_> = keys.iter().zip(0..).map(|(key, seat)| key.recipient(seat)).collect();
    let mut deal = || Dealing::new(&terms, 0, Some(&shares[0]), &recipients, rng);
    let dealing = deal();
    report("deal", deal);
    report("screen a dealing and open a piece", || {
        dealing.screen(&terms, 0).map(|it| it.open(&keys[1], 1))
    });
    let screened = dealing.screen(&terms, 0)?;
    report("its torsion tests, which are made on the sum", || screened.is_of_prime_order());
    Ok(())
}
