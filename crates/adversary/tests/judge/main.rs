//! The judge finds what is planted, and only an injected fault puts a node out.
//!
//! The nodes run the product with a planted bug, which stands for whatever liars might do to a
//! flawed protocol. So these tests ask nothing of the real one but that it signs.
#![cfg(test)]

mod breaches;
mod excuses;
mod trial;
