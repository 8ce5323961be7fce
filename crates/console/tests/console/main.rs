mod access;
mod browser;
mod doubts;
mod links;
mod metrics;
mod pages;
mod server;
