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

// Creates `directory` with a new key and a self-signed certificate, which is its own authority and
// does not expire. It is valid for `hosts` and for the name "walshift".
void generate_certificate_directory(const Path& directory, const std::string& common_name,
                                    const std::vector<std::string>& hosts);

// Returns nullptr if `directory` is an empty path. Throws like TlsContext.
std::shared_ptr<const TlsContext> load_certificate_directory(const Path& directory);

}  // namespace walshift::runtime
