//! Encrypts and authenticates datagrams, and tells a replay from a new one.
//!
//! This is the record protection of DTLS 1.3 (RFC 9147, section 4), keyed as DTLS-SRTP is (RFC 5764).
//! Each direction has a key and an IV from the exporter of the connection's TLS session (RFC 8446,
//! section 7.5). The nonce is the IV XOR the packet's number, which counts up from 1. So no nonce is
//! used twice: no session is resumed, and a packet that is sent again is the same bytes.
//!
//! ```text
//! the number's low 16 bits   ChaCha20-Poly1305 ciphertext   tag (16 bytes)
//! ```

use quinn_proto::Side;
use quinn_proto::crypto::Session;
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, MAX_TAG_LEN, NONCE_LEN, Nonce, UnboundKey};
use zeroize::Zeroizing;

use crate::Loss;

const KEY_BYTES: usize = 32;
const NUMBER_BYTES: usize = size_of::<u16>();
pub const OVERHEAD_BYTES: usize = NUMBER_BYTES + MAX_TAG_LEN;

/// The two directions of a connection whose handshake is over. Call it once for each session.
pub fn keys(tls: &dyn Session, own: Side) -> Option<(Sealer, Opener)> {
    let key_of = |sender: Side| {
        let context: &[u8] = if sender.is_client() { b"dialler" } else { b"listener" };
        let mut secret = Zeroizing::new([0; KEY_BYTES + NONCE_LEN]);
        tls.export_keying_material(&mut *secret, b"EXPORTER-basin-datagrams", context).ok()?;
        Key::new(&secret)
    };
    Some((Sealer::new(key_of(own)?), Opener::new(key_of(!own)?)))
}

/// The number with these low bits that is nearest to a known one (RFC 9000, appendix A.3).
pub fn number_near(known: u64, low_bits: u16) -> Option<u64> {
    known.checked_add_signed((low_bits.wrapping_sub(known as u16) as i16).into())
}

struct Key {
    cipher: LessSafeKey,
    iv: [u8; NONCE_LEN],
}

impl Key {
    fn new(secret: &[u8; KEY_BYTES + NONCE_LEN]) -> Option<Self> {
        let (key, iv) = secret.split_last_chunk()?;
        let cipher = LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, key).ok()?);
        Some(Self { cipher, iv: *iv })
    }

    fn nonce(&self, number: u64) -> Nonce {
        let mut nonce = self.iv;
        nonce.iter_mut().rev().zip(number.to_le_bytes()).for_each(|(sum, byte)| *sum ^= byte);
        Nonce::assume_unique_for_key(nonce)
    }
}

pub struct Sealer {
    key: Key,
    newest: u64,
}

impl Sealer {
    fn new(key: Key) -> Self {
        Self { key, newest: 0 }
    }

    /// The number of the last packet that was sealed.
    pub fn newest(&self) -> u64 {
        self.newest
    }

    pub fn seal(&mut self, plain: &[u8]) -> Vec<u8> {
        self.newest += 1;
        let mut packet = Vec::with_capacity(plain.len() + OVERHEAD_BYTES);
        packet.extend((self.newest as u16).to_be_bytes());
        packet.extend(plain);
        let (nonce, text) = (self.key.nonce(self.newest), &mut packet[NUMBER_BYTES..]);
        let tag = self.key.cipher.seal_in_place_separate_tag(nonce, Aad::empty(), text);
        packet.extend(tag.expect("a packet is far below the cipher's limit").as_ref());
        packet
    }
}

/// Which of the last numbers have come (RFC 4303, section 3.4.3).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Window {
    pub newest: u64,
    /// Bit `n` is set if the number `newest - n` has not.
    pub missing: u128,
}

impl Window {
    pub const NUMBERS: u64 = u128::BITS as u64;

    /// `None` for a number that is too old to tell.
    pub fn has(self, number: u64) -> Option<bool> {
        let Some(age) = self.newest.checked_sub(number) else { return Some(false) };
        (age < Self::NUMBERS).then(|| self.missing >> age & 1 == 0)
    }

    /// Among its numbers after this one. Only the last few count, so that no peer can outweigh the others by a leap.
    pub fn loss_after(self, number: u64) -> Loss {
        const MOST_PACKETS: u64 = 4;
        let packets = self.newest.saturating_sub(number).min(MOST_PACKETS) as u32;
        Loss { packets, lost: (self.missing & ((1 << packets) - 1)).count_ones() }
    }

    /// Returns whether the number is certainly new.
    fn insert(&mut self, number: u64) -> bool {
        if self.has(number) != Some(false) {
            return false;
        }
        let step = number.saturating_sub(self.newest).min(Self::NUMBERS);
        self.newest = self.newest.max(number);
        let present = (!self.missing).unbounded_shl(step as u32) | 1 << (self.newest - number);
        self.missing = !present;
        true
    }
}

pub struct Opener {
    key: Key,
    window: Window,
}

/// A packet that the peer has sealed.
pub struct Opened {
    pub number: u64,
    /// Otherwise it is a copy or a replay.
    pub is_new: bool,
    pub plain: Vec<u8>,
}

impl Opener {
    fn new(key: Key) -> Self {
        Self { key, window: Window::default() }
    }

    pub fn window(&self) -> Window {
        self.window
    }

    /// Whether a packet claims the newest number that has been opened.
    pub fn claims_the_newest(&self, packet: &[u8]) -> bool {
        packet.starts_with(&(self.window.newest as u16).to_be_bytes())
    }

    /// A forgery gives `None`, and changes nothing.
    pub fn open(&mut self, packet: &[u8]) -> Option<Opened> {
        let (low_bits, text) = packet.split_first_chunk()?;
        let number = number_near(self.window.newest, u16::from_be_bytes(*low_bits))?;
        let (nonce, mut plain) = (self.key.nonce(number), text.to_vec());
        let length = self.key.cipher.open_in_place(nonce, Aad::empty(), &mut plain).ok()?.len();
        plain.truncate(length);
        Some(Opened { number, is_new: self.window.insert(number), plain })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn key(first_byte: u8) -> Key {
        Key::new(&std::array::from_fn(|at| first_byte + at as u8)).unwrap()
    }

    /// The bytes are from OpenSSL's ChaCha20-Poly1305, through Python's `cryptography`.
    #[test]
    fn a_packet_is_what_another_library_makes_of_it() {
        let mut sealer = Sealer { key: key(0), newest: 0x01_0202 };
        assert_eq!(
            sealer.seal(b"report"),
            [
                2, 3, 226, 39, 95, 93, 239, 18, 120, 89, 128, 146, 155, 105, 44, 33, 9, 129, 45,
                244, 189, 117, 84, 5
            ]
        );
    }

    /// interop/test_cryptography.py reproduces them from docs/transport.md.
    #[test]
    fn the_published_vectors_seal_and_open() {
        let vectors: Vec<serde_json::Value> =
            serde_json::from_str(include_str!("../../tests/sealed.json")).unwrap();
        for vector in vectors {
            let bytes = |name: &str| hex::decode(vector[name].as_str().unwrap()).unwrap();
            let key = || Key::new(&[bytes("key"), bytes("iv")].concat().try_into().unwrap());
            let newest = vector["number"].as_u64().unwrap() - 1;
            let mut sealer = Sealer { key: key().unwrap(), newest };
            assert_eq!(sealer.seal(&bytes("plain")), bytes("packet"));
            let mut opener = Opener { key: key().unwrap(), window: Window { newest, missing: 0 } };
            assert_eq!(opener.open(&bytes("packet")).unwrap().plain, bytes("plain"));
        }
    }

    #[test]
    fn no_changed_bit_cut_or_other_key_opens_or_moves_the_window() {
        let (packet, mut opener) = (Sealer::new(key(0)).seal(b"report"), Opener::new(key(0)));
        for bit in 0..8 * packet.len() {
            let mut forged = packet.clone();
            forged[bit / 8] ^= 1 << (bit % 8);
            assert!(opener.open(&forged).is_none() && opener.open(&packet[..bit / 8]).is_none());
        }
        assert!(Opener::new(key(1)).open(&packet).is_none());
        assert_eq!(opener.window(), Window::default());
        assert_eq!(opener.open(&packet).unwrap().plain, b"report");
    }

    #[test]
    fn each_packet_is_new_once_in_any_order_and_long_after_the_low_bits_wrap() {
        let (mut sealer, mut opener) = (Sealer::new(key(0)), Opener::new(key(0)));
        let first = sealer.seal(b"");
        let mut is_new = |packet: &[u8]| opener.open(packet).is_some_and(|it| it.is_new);
        assert!(is_new(&first));
        for _ in 0..1100 {
            let packets = Vec::from_iter((0..Window::NUMBERS).map(|_| sealer.seal(b"")));
            assert!(packets.iter().rev().all(|packet| is_new(packet)));
            assert!(!packets.iter().chain([&first]).any(|packet| is_new(packet)));
        }
        let packets = Vec::from_iter((0..=Window::NUMBERS).map(|_| sealer.seal(b"")));
        assert!(is_new(packets.last().unwrap()));
        assert!(!is_new(&packets[0]), "it is too old to tell");
    }
}
