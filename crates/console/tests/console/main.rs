mod access;
mod browser;
mod doubts;
mod links;
mod metrics;
mod open;
mod pages;
mod server;
