//! Many clients' nonces as one, so that one signature serves all of them.

use alloc::vec::Vec;

use crate::Nonce;

/// A hash tree, from the nonces up to a last level that holds only the root.
pub struct Batch(Vec<Vec<Nonce>>);

impl Batch {
    /// The server's own nonce makes the root new, even if every client repeats an old one.
    pub fn of(clients: impl Iterator<Item = Nonce>, own: Nonce) -> Self {
        let join = |pair: &[Nonce]| pair.iter().copied().reduce(Nonce::join);
        let above = |level: &Vec<Nonce>| {
            (level.len() > 1).then(|| level.chunks(2).filter_map(join).collect())
        };
        Self(core::iter::successors(Some(clients.chain([own]).collect()), above).collect())
    }

    pub fn root(&self) -> Nonce {
        self.0[self.0.len() - 1][0]
    }

    /// From each nonce to the root, in the order in which they were given.
    pub fn paths(&self) -> impl Iterator<Item = Vec<Nonce>> {
        (0..self.0[0].len()).map(|leaf| {
            let levels = self.0.iter().enumerate();
            levels.filter_map(|(height, level)| level.get((leaf >> height) ^ 1)).copied().collect()
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_nonce_of_a_batch_of_any_size_has_a_short_path_to_the_root() {
        for clients in 0..64 {
            let nonces = (0..clients).map(|number| Nonce([number / 2; 32]));
            let batch = Batch::of(nonces.clone(), Nonce([255; 32]));
            for (nonce, path) in nonces.chain([Nonce([255; 32])]).zip(batch.paths()) {
                assert!(path.len() <= 6);
                assert_eq!(path.into_iter().fold(nonce, Nonce::join), batch.root());
            }
        }
    }
}
