//! One thread for each worker.

use std::io;
use std::sync::mpsc;

use crosstap_cluster::node::Input;
use crosstap_cluster::owner::{Job, Worker};

use crate::handle::Handle;

/// The thread ends when the sender is dropped.
pub fn spawn(index: usize, mut worker: Worker, node: Handle) -> io::Result<mpsc::Sender<Job>> {
    let (sender, jobs) = mpsc::channel();
    std::thread::Builder::new().name(format!("worker-{index}")).spawn(move || {
        loop {
            match jobs.try_recv() {
                Ok(job) => worker.handle(job),
                Err(mpsc::TryRecvError::Empty) if worker.work() => {}
                Err(_) => match jobs.recv() {
                    Ok(job) => worker.handle(job),
                    Err(_) => return,
                },
            }
            while let Some(done) = worker.poll() {
                node.input(Input::FromWorker { worker: index, done });
            }
        }
    })?;
    Ok(sender)
}
