//! Which certificates a client takes from an `https` server.

use std::sync::Arc;

use rustls::CertificateError::{ExpiredContext, NotValidYetContext};
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{ClientConfig, DigitallySignedStruct, Error, RootCertStore, SignatureScheme};

/// No honest chain is longer, and a liar must not choose how often its own is checked.
const MOST_DATES: usize = 4;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Dates {
    ByTheClock,
    /// The chain must be valid for the server's name at some time, which need not be now.
    Any,
}

/// Trusts the system's certificates, or those that `SSL_CERT_FILE` names.
#[allow(deprecated, reason = "it lacks post-quantum key exchange, but every answer is public")]
pub fn config(dates: Dates) -> ClientConfig {
    let (mut roots, found) = (RootCertStore::empty(), rustls_native_certs::load_native_certs());
    for error in found.errors {
        tracing::warn!(%error, "cannot read a trusted certificate");
    }
    roots.add_parsable_certificates(found.certs);
    let (roots, provider) = (Arc::new(roots), Arc::new(rustls::crypto::ring::default_provider()));
    let mut config = ClientConfig::builder_with_provider(provider.clone())
        .with_safe_default_protocol_versions()
        .expect("ring has suites for the default versions")
        .with_root_certificates(roots.clone())
        .with_no_client_auth();
    // Without any root there is no verifier to build, and the usual one refuses every server.
    if dates == Dates::Any
        && let Ok(usual) = WebPkiServerVerifier::builder_with_provider(roots, provider).build()
    {
        config.dangerous().set_certificate_verifier(Arc::new(AtAnyTime(usual)));
    }
    config
}

#[derive(Debug)]
struct AtAnyTime(Arc<WebPkiServerVerifier>);

impl ServerCertVerifier for AtAnyTime {
    /// Each certificate of the chain may move the time once, to the nearest at which it is valid.
    fn verify_server_cert(
        &self,
        own: &CertificateDer<'_>,
        issuers: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let at = |time| self.0.verify_server_cert(own, issuers, name, ocsp, time);
        let mut verdict = at(now);
        for _ in 0..MOST_DATES {
            if let Err(Error::InvalidCertificate(
                ExpiredContext { not_after: time, .. }
                | NotValidYetContext { not_before: time, .. },
            )) = verdict
            {
                verdict = at(time);
            }
        }
        verdict
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.0.verify_tls12_signature(message, certificate, signed)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.0.verify_tls13_signature(message, certificate, signed)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.supported_verify_schemes()
    }
}
