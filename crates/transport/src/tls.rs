//! TLS 1.3 in which each side shows its bare identity key (RFC 7250).
//!
//! A dialler accepts exactly one key. A listener accepts any that is proved, and then looks up whose
//! it is. The reach and the version of the wire format are agreed here too, where nobody can tamper
//! with them: witnesses have the same keys in every reach.
//!
//! The identity also signs the protocol's statements. The two uses cannot be confused: what TLS
//! signs begins with 64 spaces, and no statement does. Nothing is resumed, so every connection
//! proves the key afresh.

use std::sync::Arc;

use basin_protocol::{Identity, identity};
use basin_reading::{NodeKey, ReachId, Signature};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage};
use rustls::sign::{CertifiedKey, Signer, SigningKey};
use rustls::version::TLS13;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error, ServerConfig,
    SignatureAlgorithm, SignatureScheme,
};

use crate::Versions;

/// What precedes the 32 key bytes in a DER SubjectPublicKeyInfo (RFC 8410).
const SPKI_PREFIX: [u8; 12] =
    [0x30, 0x2a, 0x30, 0x05, 0x06, 0x03, 0x2b, 0x65, 0x70, 0x03, 0x21, 0x00];

pub fn client(
    own: &Arc<Identity>,
    peer: NodeKey,
    names: Vec<Vec<u8>>,
) -> Result<ClientConfig, Error> {
    let mut config = ClientConfig::builder_with_provider(provider())
        .with_protocol_versions(&[&TLS13])?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(OnlyKey(peer)))
        .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(shown(own))));
    config.alpn_protocols = names;
    config.resumption = Resumption::disabled();
    config.enable_sni = false;
    Ok(config)
}

pub fn server(own: &Arc<Identity>, names: Vec<Vec<u8>>) -> Result<ServerConfig, Error> {
    let mut config = ServerConfig::builder_with_provider(provider())
        .with_protocol_versions(&[&TLS13])?
        .with_client_cert_verifier(Arc::new(AnyKey))
        .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(shown(own))));
    config.alpn_protocols = names;
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config.send_tls13_tickets = 0;
    Ok(config)
}

/// The key that the other side has proved, once the handshake is over.
pub fn proved_key(session: &dyn quinn_proto::crypto::Session) -> Option<NodeKey> {
    let shown = session.peer_identity()?.downcast::<Vec<CertificateDer<'static>>>().ok()?;
    key_in(shown.first()?).ok()
}

/// Newest first, which is the listener's order of choice.
pub fn protocol_names(reach: ReachId, versions: Versions) -> Vec<Vec<u8>> {
    (versions.oldest..=versions.newest)
        .rev()
        .map(|it| format!("basin/{it}/{reach}").into())
        .collect()
}

#[allow(deprecated, reason = "it lacks post-quantum key exchange; all else here is Ed25519 too")]
fn provider() -> Arc<CryptoProvider> {
    Arc::new(CryptoProvider {
        cipher_suites: vec![ring::cipher_suite::TLS13_AES_128_GCM_SHA256],
        kx_groups: vec![ring::kx_group::X25519],
        ..ring::default_provider()
    })
}

fn spki(key: NodeKey) -> CertificateDer<'static> {
    [&SPKI_PREFIX[..], &key.0].concat().into()
}

fn shown(own: &Arc<Identity>) -> Arc<CertifiedKey> {
    Arc::new(CertifiedKey::new(vec![spki(own.key())], Arc::new(OwnKey(Arc::clone(own)))))
}

/// Signs through the [`Identity`], so that the secret has one home in memory.
#[derive(Clone, Debug)]
struct OwnKey(Arc<Identity>);

impl SigningKey for OwnKey {
    fn choose_scheme(&self, offered: &[SignatureScheme]) -> Option<Box<dyn Signer>> {
        offered.contains(&SignatureScheme::ED25519).then(|| Box::new(self.clone()) as _)
    }

    fn algorithm(&self) -> SignatureAlgorithm {
        SignatureAlgorithm::ED25519
    }
}

impl Signer for OwnKey {
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, Error> {
        Ok(self.0.sign(message).to_bytes().into())
    }

    fn scheme(&self) -> SignatureScheme {
        SignatureScheme::ED25519
    }
}

fn key_in(shown: &CertificateDer<'_>) -> Result<NodeKey, Error> {
    let key = shown.strip_prefix(&SPKI_PREFIX).and_then(|key| key.try_into().ok());
    key.map(NodeKey).ok_or(CertificateError::BadEncoding.into())
}

fn check_signature(
    message: &[u8],
    shown: &CertificateDer<'_>,
    signed: &DigitallySignedStruct,
) -> Result<HandshakeSignatureValid, Error> {
    let (key, signature) =
        (key_in(shown)?, signed.signature().try_into().map(Signature::from_bytes));
    let is_good = signed.scheme == SignatureScheme::ED25519
        && signature.is_ok_and(|signature| identity::verify(&key, message, &signature));
    is_good.then(HandshakeSignatureValid::assertion).ok_or(CertificateError::BadSignature.into())
}

#[derive(Debug)]
struct OnlyKey(NodeKey);

#[derive(Debug)]
struct AnyKey;

impl ServerCertVerifier for OnlyKey {
    fn verify_server_cert(
        &self,
        shown: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        (key_in(shown)? == self.0)
            .then(ServerCertVerified::assertion)
            .ok_or(CertificateError::UnknownIssuer.into())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer<'_>,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Err(CertificateError::BadSignature.into())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        shown: &CertificateDer<'_>,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        check_signature(message, shown, signed)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ED25519]
    }

    fn requires_raw_public_keys(&self) -> bool {
        true
    }
}

impl ClientCertVerifier for AnyKey {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        shown: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        key_in(shown).map(|_| ClientCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer<'_>,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Err(CertificateError::BadSignature.into())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        shown: &CertificateDer<'_>,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        check_signature(message, shown, signed)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ED25519]
    }

    fn requires_raw_public_keys(&self) -> bool {
        true
    }
}
