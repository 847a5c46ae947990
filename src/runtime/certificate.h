#pragma once

#include <string>
#include <vector>

#include "common/file.h"
#include "runtime/tls.h"

// A certificate directory has what the members of a cluster need for mutual TLS, as PEM files.
namespace walshift::runtime {

inline Path get_certificate_path(const Path& directory) { return directory / "member.crt"; }
inline Path get_private_key_path(const Path& directory) { return directory / "member.key"; }
inline Path get_authority_path(const Path& directory) { return directory / "ca.crt"; }
// Optional. Nodes never read it.
inline Path get_authority_key_path(const Path& directory) { return directory / "ca.key"; }

// Creates `directory` with a new authority, and a certificate from it for `hosts` and for the name
// "walshift". Neither expires.
void generate_certificate_directory(const Path& directory, const std::string& common_name,
                                    const std::vector<std::string>& hosts);

// Makes the certificate valid for `host` too, and keeps its key. Returns false if that needs the
// key of an authority that `directory` lacks.
bool try_add_certificate_host(const Path& directory, const std::string& host);

// Returns the distinguished name of the certificate's issuer.
std::string read_issuer_name(const Path& directory);

// Returns nullptr if `directory` is an empty path. Throws like TlsContext.
std::shared_ptr<const TlsContext> load_certificate_directory(const Path& directory);

}  // namespace walshift::runtime
