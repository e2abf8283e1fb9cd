//! Running a server, and putting another in its place when reaches are added.
//!
//! The listener, its connections and their streams stay as they are, so no client notices.

use std::net::TcpListener;
use std::pin::pin;
use std::sync::Arc;
use std::{io, thread};

use basin_archive::Archive;
use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, poll};
use tokio::sync::mpsc::{self, UnboundedReceiver, UnboundedSender};
use tokio::sync::{oneshot, watch};
use tokio::task::coop::unconstrained;

use super::connections::Offer;
use super::threads::{Role, Threads};
use super::{Api, Server, connections, passed_reports, present, router, stream, upkeep};

impl Server {
    /// Serves until dropped. The work that no client asks for is done on the caller's runtime.
    pub async fn serve(self, listener: TcpListener) -> io::Result<()> {
        self.serve_with_successors(listener, mpsc::unbounded_channel().1).await
    }

    /// Likewise, and each successor takes over as it comes. It must have all the archives of the last.
    pub async fn serve_with_successors(
        self,
        listener: TcpListener,
        mut successors: UnboundedReceiver<Self>,
    ) -> io::Result<()> {
        listener.set_nonblocking(true)?;
        let role = match self.api.is_station {
            true => Role::Station,
            false if self.api.is_relay() => Role::Relay,
            false => Role::Witness,
        };
        let threads = Threads::start(self.api.cores, self.limits, role)?;
        let (mut api, offer) = self.into_offer();
        let (offer, offered) = watch::channel(offer);
        let mut work = FuturesUnordered::new();
        work.push(look_after(api.clone(), api.archives.values().cloned().collect()));
        // A question about the present fails until its rounds have begun.
        let _ = poll!(unconstrained(work.next()));
        let mut accepting = pin!(connections::accept(listener, offered, threads));
        let pauses = api.pauses.clone();
        let mut watching = pin!(pauses.watch());
        loop {
            tokio::select! {
                () = &mut watching, if api.is_relay() => {}
                Some(mut next) = successors.recv() => {
                    let added = next.api.inherit(&api);
                    let next_offer;
                    (api, next_offer) = next.into_offer();
                    work.push(look_after(api.clone(), added));
                    offer.send(next_offer).ok();
                }
                Some(()) = work.next() => {}
                failed = &mut accepting => return failed,
            }
        }
    }

    fn into_offer(self) -> (Arc<Api>, Offer) {
        let (api, limits) = (Arc::new(self.api), self.limits);
        let (router, memory) = ((self.wrap)(router(api.clone(), self.routes)), api.memory.clone());
        (api, Offer { router, limits, memory })
    }

    /// Serves on one thread of its own, so that clients cannot delay the caller's work.
    pub fn spawn(self, listener: TcpListener) -> io::Result<ServerThread> {
        let runtime = crate::local_runtime()?;
        let ((stop, stopped), (successors, next)) = (oneshot::channel(), mpsc::unbounded_channel());
        let serve_until_stopped = async move {
            tokio::select! {
                Err(error) = self.serve_with_successors(listener, next) => {
                    tracing::error!(%error, "cannot serve HTTP")
                }
                _ = stopped => {}
            }
        };
        let builder = thread::Builder::new().name("http".into());
        let thread = builder.spawn(move || runtime.block_on(serve_until_stopped))?;
        Ok(ServerThread { running: Some((stop, thread)), successors })
    }
}

impl Api {
    /// Takes over the queues that clients are waiting in. Returns the archives that are new.
    fn inherit(&mut self, last: &Self) -> Vec<Archive> {
        self.order_turns.extend(last.order_turns.clone());
        self.all_events.clone_from(&last.all_events);
        self.pauses.clone_from(&last.pauses);
        let is_new = |it: &&Archive| !last.archives.contains_key(&it.reach());
        self.archives.values().filter(is_new).cloned().collect()
    }
}

/// The work on these archives that no client asks for.
async fn look_after(api: Arc<Api>, archives: Vec<Archive>) {
    tokio::join!(
        present::run(&api, &archives),
        passed_reports::run(&api, &archives),
        stream::merge_reaches(&api, &archives),
        upkeep::run(&archives),
        upkeep::save_spare_reports(&archives),
    );
}

/// Dropping this stops the server and closes its connections.
#[must_use]
pub struct ServerThread {
    running: Option<(oneshot::Sender<()>, thread::JoinHandle<()>)>,
    successors: UnboundedSender<Server>,
}

impl ServerThread {
    /// See [`Server::serve_with_successors`].
    pub fn hand_over_to(&self, successor: Server) {
        self.successors.send(successor).ok();
    }
}

impl Drop for ServerThread {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.running.take() {
            drop(stop);
            thread.join().ok();
        }
    }
}
