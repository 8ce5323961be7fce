mod access;
mod browser;
mod doubts;
mod metrics;
mod pages;
mod server;
