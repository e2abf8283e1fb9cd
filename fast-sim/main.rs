//! `basin-sim` itself, with a quicker allocator. The curve is replaced in `Cargo.toml`.

#[path = "../crates/adversary/src/bin/basin-sim.rs"]
mod simulator;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> std::process::ExitCode {
    simulator::main()
}
