//! Using an identity leaves no copy of its secret on the stack (K6).
#![cfg(test)]

use std::hint::black_box;
use std::os::unix::fs::FileExt;

use basin_protocol::Identity;
use sha2::{Digest, Sha512};

/// What this work leaves on the stack of a new thread.
#[allow(clippy::disallowed_types, reason = "only the kernel can show unused stack safely")]
fn stack_after(work: &(dyn Fn() + Sync)) -> Vec<u8> {
    /// The read needs some stack itself, and must not overwrite the evidence.
    #[inline(never)]
    fn further_down(work: &dyn Fn()) {
        let room = [0_u8; 4096];
        black_box(&room);
        work();
        black_box(&room);
    }
    let look = || {
        let (memory, mut stack) =
            (std::fs::File::open("/proc/self/mem").unwrap(), vec![0; 1 << 17]);
        let bottom = (&raw const memory).addr() - stack.len();
        further_down(work);
        memory.read_exact_at(&mut stack, bottom as u64).unwrap();
        stack
    };
    std::thread::scope(|scope| scope.spawn(look).join().unwrap())
}

#[test]
fn k6_no_use_of_an_identity_leaves_its_secret_on_the_stack() {
    let seed: [u8; 32] = std::array::from_fn(|at| 7 * at as u8 + 1);
    let (identity, expanded) = (Identity::from_seed(&seed.into()), Sha512::digest(seed));
    let uses: [&(dyn Fn() + Sync); 3] = [
        &|| _ = black_box(identity.sign(b"text")),
        &|| _ = black_box(identity.sealing_key()),
        &|| _ = black_box(identity.secret_with(&identity.key())),
    ];
    let has_a_copy = |stack: Vec<u8>| {
        // The first half of the expansion is the signing scalar, but for its ends.
        let secrets = [&seed[..], &expanded[1..31], &expanded[32..]];
        secrets.iter().any(|secret| stack.windows(secret.len()).any(|it| it == *secret))
    };
    assert_eq!(uses.map(stack_after).map(has_a_copy), [false; 3]);
}
