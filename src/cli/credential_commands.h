#pragma once

#include "cli/cluster_layout.h"

// `walshift cluster rotate` and `reload` (journal/fleet-administration.md). `cluster_name` is as
// for select_one_cluster.
namespace walshift::cli {

inline constexpr char kPeerSecretName[] = "peer-secret";
inline constexpr char kPasswordName[] = "password";
inline constexpr char kCertificatesName[] = "certificates";

// The steps of a rotation change only the files in `data_directory`, and can be repeated after an
// interruption. The last two throw unless every member has loaded the previous step.

// Generates the named credentials, and makes nodes accept them too.
void prepare_rotation(const Path& data_directory, std::string_view cluster_name,
                      const std::vector<std::string>& credential_names);

// Makes nodes and commands use the new credentials.
void activate_rotation(const Path& data_directory, std::string_view cluster_name);

// Makes nodes refuse the old credentials.
void finish_rotation(const Path& data_directory, std::string_view cluster_name);

// Makes the nodes of one cluster, or of all if `cluster_name` is empty, read their files again.
// Tries all of them, and then throws if one failed.
void reload_nodes(const Path& data_directory, std::string_view cluster_name);

// Makes the cluster's certificates valid for the host of `node`, or warns that it cannot.
void add_host_to_certificates(const NodeLayout& node);

}  // namespace walshift::cli
